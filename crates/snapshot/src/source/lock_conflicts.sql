-- Returns a row for each session with the application name $1 that blocks a request for a relation's
-- lock, or is blocked in one.
SELECT own.pid, own.pid <> request.pid AS is_blocking
FROM pg_locks request
CROSS JOIN unnest(pg_blocking_pids(request.pid) || request.pid) AS involved (pid)
JOIN pg_stat_activity own ON own.pid = involved.pid
WHERE request.locktype = 'relation' AND NOT request.granted
  AND own.application_name = $1 AND own.usename = session_user
