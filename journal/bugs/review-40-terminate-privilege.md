# Snapshots failed without the privilege to terminate a session (REVIEW-40)

- **Found by:** an independent reviewer (a model).
- **Symptom:** Where `EXECUTE` on `pg_terminate_backend` was revoked from `PUBLIC`, `up` failed with "the lock monitor
  has failed", although nothing waited for a lock.
- **Cause:** The monitor's poll contained the call, and the server checks the privilege even if a query has no row.
- **Fix:** The poll only reads. A second statement terminates the blocking sessions, if there are any. If it fails, the
  read is cancelled, and the snapshot's error has the server's message, which names the function.
- **Cost:** A blocked lock request waits one more round trip. Without the privilege, a conflict fails the snapshot.
- **Test:** `production_conflicts::a_snapshot_without_a_lock_conflict_needs_no_privilege_to_terminate`, and
  `database/snapshot_needs_terminate_privilege.py`.
