# Paused shadow databases made production's own version a mismatch (RECORD-16)

- **Found by:** an independent tester (a model).
- **How it showed:** One pause made a suspect, and a second hit both candidates of its session replay. The verdict was
  200 against a timeout.
- **Cause:** A timeout needed two rounds, which ran at the same moment.
- **Fix:** In ae52d3d. A failure to respond counts only if it recurs in new sandboxes.
- **Test:** `tests/cases/failover/database_pause_is_mismatch.py`
