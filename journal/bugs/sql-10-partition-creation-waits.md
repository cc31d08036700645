# A new partition waited for another branch's table lock (SQL-10)

- **Found by:** a tester (a model), of the database side of replay.
- **How it showed:** `CREATE TABLE ... PARTITION OF` waited for a spare pair's idle transaction, the worker's connection
  waited behind it, and the run never ended.
- **Cause:** The branch refused a creation only in the object access hook, and PostgreSQL locks the parent before that.
  All branches share table locks.
- **Fix:** A `CREATE TABLE` with a parent is refused before it starts, unless `IF NOT EXISTS` skips it. The other
  allowed `CREATE` statements take no lock that conflicts with a read or write before that hook.
- **Cost:** A route that creates an existing partition, and catches the error, now needs private databases.
- **Test:** `a_new_partition_is_refused_without_waiting_for_another_branch` in
  `crates/branch/tests/branches/connections.rs`, and `tests/cases/sql/partition_creation_waits_for_other_branch.py`.
