# A standby that had failed once ended the change log at its takeover (RUNBOOK-5)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** After one crash of the standby's PostgreSQL, `status` was healthy, the takeover dropped the slot, and 12 regressed requests matched.
- **Cause:** The standby discarded its replica and remembered the generation as tried. The takeover used the same memory.
- **Fix:** The standby reports the failure and rebuilds after 10 s. A takeover ends the log only on the evidence of a replica that it has built itself ([the
  design](../change-log-end.md)).
- **Tests:** `runbook/failed_standby_ends_change_log.py`.
- **Cost:** A takeover whose existing replica cannot continue builds one more before it reloads, unless the slot is gone.
