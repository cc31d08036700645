# A replica address accepted what a hot standby refuses (SQL-1, SQL-11)

- **Found by:** a tester (a model), whose part was the database side of replay.
- **How it showed:** `pg_notify`, `BEGIN READ WRITE` and `SERIALIZABLE` on a replica matched in 30 of 30 requests. libpq's
  `target_session_attrs` took the replica for the primary, so a correct candidate got mismatches.
- **Cause:** A replica connection only had read-only transactions. PostgreSQL decides the rest by `RecoveryInProgress`.
- **Fix:** `replica.rs` raises PostgreSQL's errors for those statements and for `LISTEN`, and the connection reports
  `in_hot_standby` as on.
- **Second fix:** `SHOW` and `current_setting` say so too, and `txid_current()` and the functions of the current WAL position fail. They fail when they are called, and not when their statement is planned,
  because health checks choose between two of them with `CASE WHEN pg_is_in_recovery()`.
- **Test:** `a_replica_connection_reads_the_branch_and_cannot_write` in `crates/branch/tests/branches/connections.rs`, and
  `tests/cases/sql/replica_*.py`
