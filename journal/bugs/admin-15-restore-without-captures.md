# A failed run passed the gate after a restore that lacked its captures (ADMIN-15)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** The backup preceded 10 requests that were mismatches. After the restore, `report --check` exited with 0.
- **Cause:** The fix of [MAINT-1](maint-1-restored-log-passes-gate.md) counts the saved requests without a verdict, and there were none.
- **Fix:** The commit that settles a finished run's partition has a marker in its summary. The controller turns that, or an unsettled partition, into a `lost_verdict_count` of at least zero, which fails the gate.
- **Rejected:** Leaving the partition unsettled, since retention would move its cursor. A field in the summary needs a new format, so the marker is a reserved key of `rule_usage`.
- **Test:** `operations/restored_log_passes_run_with_lost_captures.py`
- **Cost:** A run that had passed also fails, if the backup precedes its end.
- **Still true:** The lost captures stay `in_flight` in the cluster's ledger while their tee is idle.
