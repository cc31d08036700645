# The schema check deadlocked a production migration

- **Found by:** an independent tester (a model).
- **Symptom:** A migration that altered `orders`, worked for a while and then altered `customers` was aborted with
  `deadlock detected`.
- **Cause:** `pg_dump` locks every table in one transaction, and waited up to 60 s for `orders` while it held
  `customers`. PostgreSQL aborts the session that detects the cycle, which was always the migration. Row copies, size
  queries and sequence reads could block production in the same way.
- **Fix:** A monitor polls `pg_locks` every 50 ms during each of these reads, and terminates a reading session that
  blocks a lock request. The read is repeated for up to a minute. A short lock timeout alone does not help: the
  migration can already be waiting when `pg_dump` closes the cycle. It remains as a bound for a `pg_dump` that is killed
  while it waits.
- **Cost:** One more connection and 20 reads of `pg_locks` a second during those reads. A snapshot fails if production
  needs an exclusive lock more often than a dump or a 128 MiB part takes. A `NOWAIT` lock request can still fail during
  a read.
- **Test:** `production_conflicts::a_schema_dump_releases_the_lock_that_a_migration_waits_for`,
  `a_copy_that_blocks_a_migration_is_repeated_without_duplicate_rows`.
