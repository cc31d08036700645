# A moved session lacked its writes to Redis and to uncovered tables (LEDGER-2, LEDGER-3, LEDGER-4)

- **Found by:** a tester (a model), whose part was the core.
- **How it showed:** After a worker's restart, `SET` in place of `INCRBY` matched 10 of 10 times, and so did reads of a wrong row in a table of `empty_tables`. A correct candidate lost its earlier increments for good.
- **Cause:** Only a repetition restores those writes, and it happened only once a request differed. A write that lacked them was then logged as the truth.
- **Fix:** Each attachment says whether its session has made such a write. That session is repeated before its first request on another engine. A first attempt read `empty_tables` from the run's settings, which never have it. The check for purged sessions had the same mistake.
- **A mistake of that fix (FOLLOWUP-2):** As a tester (a model), whose part was the fixes, showed, the repetition wrote a key again that another session had deleted, and 10 of 10 reads were `state`. A request whose control then misses production is also executed on the snapshot's state of such keys.
- **What remains:** A session that stays on its engine through a stall of the change log is still repeated only once a request differs.
- **Cost:** Attachments have version 4, and each verdict of such a session has one. A move, also by a rotated cookie, costs one execution for each earlier request.
- **Test:** `restart_revives_deleted_redis_key.py`, `restart_logs_redis_value_without_earlier_writes.py`, `restart_loses_rows_of_empty_table.py` and `restart_hides_overwritten_redis_value.py` in `tests/cases/faults`
