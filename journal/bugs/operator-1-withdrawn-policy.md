# A restored controller brought back a withdrawn policy's snapshots (OPERATOR-1)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** After a restore of an earlier backup of the controller, the snapshot node ended its change log, read
  production under the backup's policy, and stored names in clear.
- **Cause:** Captures were refused since the log had a newer fingerprint, but the snapshot node trusted the controller alone.
- **Fix:** The node discards a follower, or creates a builder, only for a fingerprint that the log has too. Until an `apply`, the
  follower waits, and production retains its WAL.
- **Test:** `tests/cases/runbook/restored_controller_loads_withdrawn_policy.py`
- **Cost:** One status call to each shard in each step of the scheduler.
