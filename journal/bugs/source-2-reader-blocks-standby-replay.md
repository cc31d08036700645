# A snapshot did not yield its locks to a standby's WAL replay (SOURCE-2)

- **Found by:** an independent tester (a model).
- **Symptom:** After an `ALTER TABLE`, the standby's queries and the primary's `remote_apply` commits waited for the `COPY`.
- **Cause:** The lock monitor used `pg_blocking_pids`, which is empty for the startup process.
- **Fix:** It also terminates a reader that holds a lock on a relation with a pending `AccessExclusiveLock`.
- **Cost:** One more join in each poll.
- **Test:** `standby_sources::the_lock_monitor_terminates_a_reader_that_blocks_the_standbys_replay`, and `database/standby_reader_keeps_locks.py`
