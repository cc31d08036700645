# A snapshot from a standby hid committed rows on that standby (SOURCE-1)

- **Found by:** an independent tester (a model).
- **Symptom:** The rows of transactions that were open during a snapshot or schema check never appeared on the standby, even after its
  promotion. With `wal_level = logical`, one open transaction whose first write followed a savepoint was enough.
- **Cause:** Other sessions imported the result of `pg_export_snapshot()`. A standby keeps all running transaction IDs in `subxip`,
  which PostgreSQL's `ExportSnapshot` omits if the snapshot is `suboverflowed`. By its source, the importer then sets the hint bits of aborted transactions.
- **Fix:** A standby's snapshot is exported only if its `xmin` equals its `xmax`, or if it is a replication slot's. Otherwise the session
  that took it does every read, each in a savepoint whose rollback releases its locks.
- **Rejected:** Waiting for a snapshot without running transactions, which a busy primary may never have. Waiting for those
  transactions to end, after which the imported snapshot is inconsistent.
- **Cost:** Such a copy has one stream, and a lock conflict fails it instead of repeating one read. Its duration was not measured.
  With that path forced on a primary, 62 of 67 snapshot, follower and migration tests passed. The other five expect a read to be repeated in a new session.
  A standby that is already damaged must be rebuilt.
- **Test:** `standby_sources::a_snapshot_during_an_open_subtransaction_leaves_the_standbys_rows_intact`,
  `database/snapshot_corrupts_standby.py` and `database/schema_check_corrupts_standby.py`
