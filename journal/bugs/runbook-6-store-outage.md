# A restart during an outage of the object store ended the change log (RUNBOOK-6)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** The node dropped the slot at the first failed read, and 12 regressed requests matched.
- **Cause:** `take_over` took every error for final unless a replica was left.
- **Fix:** Only `SnapshotError::Diverged` ends the log. Every other error repeats the takeover, and `status` names it ([the design](../change-log-end.md)).
- **Tests:** `runbook/store_outage_ends_change_log.py`, `a_restarted_node_replaces_its_corrupt_copy_of_the_generation`.
- **Cost:** No generation is cut until the outage ends or the slot is lost.
