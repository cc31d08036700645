# A `VACUUM` on the primary failed a snapshot from a busy standby (STANDBY-1)

- **Found by:** an independent tester (a model), as a regression of SOURCE-1 and SOURCE-2.
- **Symptom:** `snapshot create` exited with `production: connection closed` when `VACUUM` truncated the table that it was copying.
- **Cause:** The lock monitor terminated the only session that had the transaction snapshot, which must not be exported.
- **Fix:** The copy starts again with a new transaction snapshot, for three attempts in all. The error names lock conflicts.
- **Cost:** Each attempt reads production from the start.
- **Limits:** A conflict in each attempt fails the generation. So does the first one in a named database while the unnamed one is followed.
- **Test:** `standby_sources::a_snapshot_from_a_busy_standby_is_repeated_after_a_lock_conflict`, and `database/vacuum_fails_standby_snapshot.py`
