# A takeover while the log's disks were full ended the change log (RUNBOOK-16)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** With the disks at 80%, a restarted node dropped the slot, although production had every change.
- **Cause:** `promote` turned every error of fencing into a divergence, and had already consumed the replica.
- **Fix:** It keeps the replica until the last step has succeeded, and each step can be repeated.
- **Tests:** `runbook/full_log_disk_ends_change_log.py`.
- **Cost:** Each retry, every 2 s, reads production's catalog.
