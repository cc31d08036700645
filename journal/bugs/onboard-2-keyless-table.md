# A table that lacked a key for seconds disabled the change log for a day (ONBOARD-2)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** After `CREATE TABLE ... AS` and its drop, generations were copied until `interval` had passed, and 12 of 12 regressions matched.
- **Cause:** Only a cut checked the preconditions.
- **Fix:** A server that is copied for a failed precondition is checked once in `min_interval`. When all hold, it counts as diverged, so `status` names it and the follower is loaded.
- **Still true:** A run that lies wholly within the copied generation is a run without a change log, and its gate does not count that.
- **Tests:** `runbook/keyless_table_disables_change_log.py`.
- **Cost:** One read of the catalog in each `min_interval` for a production that cannot be followed, unless `method` is `copy`.
