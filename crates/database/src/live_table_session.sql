-- The change stream omits the transactions of an origin.
SELECT pg_replication_origin_create('shadowtee_live_tables');
SELECT pg_replication_origin_session_setup('shadowtee_live_tables');
-- Shorter than deadlock_timeout, so that a deadlock fails this session and not the service's.
SET lock_timeout = '200ms';
