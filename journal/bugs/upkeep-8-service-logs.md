# Service logs were never deleted, and the controller's log keeps old secrets (UPKEEP-8, in part)

- **Found by:** an independent tester (a model).
- **Symptom:** After the documented erasure, a name and a secret were still in service logs, and the secret in the controller's log.
- **Cause:** Nothing deleted service logs. The controller keeps 64 MiB of entries at any age.
- **Fix:** A worker deletes a log that was last written `retention_age` ago, unless it replays that run.
- **Not covered:** The controller's log keeps the `environment` values that earlier builds stored in clear. A purge by age was not attempted.
- **Cost:** A run's service logs last only as long as its verdicts.
- **Test:** `operations/erasure_leaves_environment_and_service_logs.py`, which now finds only the controller's file, and is expected to fail.
