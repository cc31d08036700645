# Frequent exclusive locks prevented every snapshot (REVIEW-36)

- **Found by:** an independent reviewer (a model).
- **Symptom:** With 600 tables and a `LOCK TABLE` every 20 ms, `up` failed with "cannot read production without blocking
  it".
- **Cause:** Since the fix of DATABASE-2 a read is ended at its first conflict, and `pg_dump` holds a lock on every table
  until it ends.
- **Fix:** `pg_dump` connects to a relay in the node, which skips its `LOCK TABLE` and executes each query in a transaction
  of its own, on the exported snapshot. A table whose rows are often locked is read in smaller parts. Letting the dump keep
  its locks for some time was rejected, since production would wait.
- **Cost:** Four more statements for each query of a dump, in the same round trip. DDL during a dump can fail the restore,
  as it could since DATABASE-2. Before release 14, a large table that is often locked still fails the snapshot.
- **Test:** `production_conflicts::a_table_that_production_keeps_locked_does_not_hold_up_the_schema_dump`,
  `a_table_that_production_often_locks_is_copied_in_parts_and_in_order`, and `database/frequent_lock_starves_snapshot.py`.
