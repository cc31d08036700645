# A former primary made a lagging change log count as complete (OPERATOR-4)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **How it showed:** After a switchover, regressions matched while the source standby was not attached to the new primary.
- **Cause:** The connection for `primary_url` stayed with the former primary, whose position no longer moved.
- **Fix:** Each position is read on a new connection. Reconnecting only now and then would have left a false interval each time.
- **Test:** `tests/cases/runbook/former_primary_completes_change_log.py`
- **Cost:** One connection to the primary each second. While it is idle, verdicts wait up to 1 s longer.
