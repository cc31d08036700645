-- Managed services grant replication through a role of their own.
SELECT current_setting('wal_level') = 'logical' AS has_logical_wal,
       coalesce(current_setting('max_slot_wal_keep_size', true), '-1') <> '-1'
           AS limits_retained_wal,
       EXISTS (SELECT FROM pg_roles
               WHERE (rolname = current_user AND (rolreplication OR rolsuper))
                  OR (rolname = 'rds_replication' AND pg_has_role(oid, 'member'))) AS may_replicate,
       NOT pg_is_in_recovery() OR current_setting('server_version_num')::int >= 160000 AS can_decode,
       current_setting('server_encoding') = 'UTF8' AS is_utf8,
       -- The clients of a standby are never synchronous.
       CASE WHEN NOT pg_is_in_recovery() THEN current_setting('synchronous_standby_names') END
           AS synchronous_standby_names
