# A table that lacked a key for seconds disabled the change log for a day (ONBOARD-2)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** After `CREATE TABLE ... AS` and its drop, generations were copied until `interval` had passed, and 12 of 12 regressions matched.
- **Cause:** Only a cut checked the preconditions.
- **Fix:** A server that is copied for a failed precondition is checked once in `min_interval`. When all hold, it counts as diverged, so `status` names it and the follower is loaded.
- **Later fix:** A run that lay wholly within the copied generation passed as one without a change log. A worker now gives `lost_state` if its generation does not follow a database of which the log has an earlier
  segment, unless `method` is `copy`. That also covers failed loads, and one copied database beside followed ones. `status` reports it. It costs one listing of the log's files for each partition and generation
  with a copied database (`runbook/run_on_copied_generation_passes_gate.py`).
- **Rejected:** A flag in the manifest needs a new format, and a memory that survives a failover.
- **Limit:** Once the last segment has expired or was removed, production counts as one that is never followed.
- **Tests:** `runbook/keyless_table_disables_change_log.py`.
- **Cost:** One read of the catalog in each `min_interval` for a production that cannot be followed, unless `method` is `copy`.
