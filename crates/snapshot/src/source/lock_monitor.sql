-- Every 50 ms, far below the default deadlock_timeout of 1 s, terminates each session with the
-- application name READER_NAME that blocks a request for a relation's lock. It runs in the server, so
-- it continues while its client is paused or cut off. It ends once none of those sessions has been
-- seen in a transaction for five polls.
DO $$
DECLARE
    idle_poll_count int := 0;
    reader_ids int[];
    reader_id int;
BEGIN
    WHILE idle_poll_count < 5 LOOP
        PERFORM pg_sleep(0.05), pg_stat_clear_snapshot();
        reader_ids := ARRAY(SELECT pid FROM pg_stat_activity
                            -- A pooler can append the client's address.
                            WHERE split_part(application_name, ' ', 1) = 'READER_NAME'
                              AND usename = session_user AND state <> 'idle');
        idle_poll_count := CASE WHEN reader_ids = '{}' THEN idle_poll_count + 1 ELSE 0 END;
        CONTINUE WHEN reader_ids = '{}';
        FOR reader_id IN
            WITH locks AS (SELECT * FROM pg_locks WHERE locktype = 'relation')
            SELECT blocker_id
            FROM locks request CROSS JOIN unnest(pg_blocking_pids(request.pid)) AS blocker_id
            WHERE NOT request.granted AND blocker_id = ANY (reader_ids)
            UNION
            -- pg_blocking_pids is empty for a standby's startup process, which requests only this mode.
            SELECT holder.pid
            FROM locks request JOIN locks holder USING (database, relation)
            WHERE NOT request.granted AND request.mode = 'AccessExclusiveLock'
              AND holder.granted AND holder.pid = ANY (reader_ids)
        LOOP
            PERFORM pg_terminate_backend(reader_id);
        END LOOP;
    END LOOP;
END $$
