-- The clock and the WAL positions. A standby is dated by its last replayed commit, which is read before its
-- position. Its keepalives prove nothing, since they can come from another standby.
SELECT clock_timestamp() AS time,
       pg_is_in_recovery() AS is_standby,
       (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
             ELSE pg_current_wal_flush_lsn() END)::text AS decodable_position,
       (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
             ELSE pg_current_wal_insert_lsn() END)::text AS written_position,
       primary_time,
       (3000 * extract(epoch FROM current_setting('wal_writer_delay')::interval))::bigint
           AS max_flush_delay_milliseconds,
       current_setting('max_slot_wal_keep_size') <> '-1' AS limits_retained_wal,
       current_setting('synchronous_standby_names') AS synchronous_standby_names
FROM pg_last_xact_replay_timestamp() AS primary_time
