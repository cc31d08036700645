-- Terminates each session with the application name $1 that blocks a request for a relation's lock.
-- Returns a row for each session with that name that has blocked such a request or is blocked.
SELECT CASE WHEN own.pid <> request.pid THEN pg_terminate_backend(own.pid) END
FROM pg_locks request
CROSS JOIN unnest(pg_blocking_pids(request.pid) || request.pid) AS involved (pid)
JOIN pg_stat_activity own ON own.pid = involved.pid
WHERE request.locktype = 'relation' AND NOT request.granted
  AND own.application_name = $1 AND own.usename = session_user
