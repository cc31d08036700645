# The expiry of service logs deleted other programs' files (REMOVE-2)

- **Found by:** an independent reviewer (a model).
- **Symptom:** With `logs` as a symbolic link to a shared directory, a worker deleted `backup.log` there.
- **Cause:** The fix of [UPKEEP-8](upkeep-8-service-logs.md) deleted every file that was older than `retention_age`.
- **Fix:** It deletes only files that are named like a run's service log.
- **Cost:** None.
- **Test:** `only_a_service_log_has_a_run`, `operations/log_expiry_deletes_other_files.py`.
