# A worker took a segment that a restore had removed for the log's end (RUNBOOK-14)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** The snapshot node uploaded the segment 25 s later, but the live run had no states until the next generation.
- **Cause:** `FileError::Missing` meant both "deleted" and "not uploaded".
- **Fix:** A reader waits for a missing segment, unless it has a tombstone or the log has a later snapshot. The node now uploads its segments before a snapshot,
  which makes that a proof ([the design](../change-log-end.md)).
- **Tests:** `runbook/restored_log_ends_states_of_live_run.py`.
- **Cost:** A worker lists the replicated files at each retry. It waits for the snapshot node where it used to replay without states.
