-- The clock and the WAL positions. A standby sees its primary's only with pg_read_all_stats.
SELECT clock_timestamp() AS time,
       pg_is_in_recovery() AS is_standby,
       (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
             ELSE pg_current_wal_flush_lsn() END)::text AS decodable_position,
       (CASE WHEN pg_is_in_recovery() THEN receiver.latest_end_lsn
             ELSE pg_current_wal_insert_lsn() END)::text AS written_position,
       receiver.last_msg_send_time AS primary_time,
       (3000 * extract(epoch FROM current_setting('wal_writer_delay')::interval))::bigint
           AS max_flush_delay_milliseconds,
       current_setting('max_slot_wal_keep_size') <> '-1' AS limits_retained_wal,
       current_setting('synchronous_standby_names') AS synchronous_standby_names
FROM (SELECT) AS server LEFT JOIN pg_stat_get_wal_receiver() AS receiver ON true
