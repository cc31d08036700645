# After a restore of the log, a run that had failed the gate passed it (MAINT-1)

- **Found by:** an independent tester (a model).
- **Symptom:** The backup lacked 10 mismatches. Their requests were pending in a finished run, and `report --check` exited with 0.
- **Cause:** The gate assumed that a finished run has no pending request. The controller never reopens a run.
- **Fix:** A pending request of a finished run fails the gate.
- **Not covered:** The requests stay pending until the range is replayed again.
- **Rejected:** Reopening the run, as [ADMIN-2](admin-2-restore-before-split.md) reopens a running run's partitions. The run's paths may hold a later build by
  then, whose matches would replace the lost mismatches. Counting the requests as dropped, because a few drops pass the gate.
- **Cost:** None.
- **Test:** `pending_requests_fail_the_gate_unless_they_are_the_newest_of_a_healthy_live_run`, `operations/restored_log_passes_failed_run.py`.
