# A recreated cluster passed a regression without a change log (VERIFY-2)

- **Found by:** a tester (a model), whose part was the fixes of the operator's tools.
- **Symptom:** After the data directory was deleted, 12 of 12 regressions matched and the gate passed.
- **Cause:** The fix of SLOT-1 failed the load, so the generation was copied. A new log has no earlier segment that shows the loss.
- **Fix:** A foreign slot fails the cut, so there is no generation and no run.
- **Test:** `runbook/recreated_cluster_passes_regression.py`
- **Cost:** None.
- **Still true:** If a cluster's first load fails for another reason, its copy passes for a production that is never followed. `status` reports it.
