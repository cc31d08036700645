-- The change stream omits the transactions of a replication origin.
DO $$
DECLARE
    origin text;
BEGIN
    -- The server has room for only a few origins.
    FOR origin IN SELECT roname FROM pg_replication_origin WHERE roname ~ '^shadowtee_writer_' LOOP
        BEGIN
            PERFORM pg_replication_origin_drop(origin);
        EXCEPTION WHEN object_in_use THEN NULL;
        END;
    END LOOP;
END $$;
SELECT pg_replication_origin_create('shadowtee_writer_' || pg_backend_pid());
SELECT pg_replication_origin_session_setup('shadowtee_writer_' || pg_backend_pid());
-- A standby, if there is one, has the rows when a call returns.
SET synchronous_commit = remote_apply;
-- Shorter than deadlock_timeout, so that a deadlock fails this session and not the service's.
SET lock_timeout = '200ms';
