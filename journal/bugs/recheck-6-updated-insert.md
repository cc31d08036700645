# After a reload, a session that had updated its new rows got no further verdict (RECHECK-6)

- **Found by:** A tester (a model), of the fixes.
- **How it showed:** While the change log had ended, each session added two lines and raised their quantities. Every request after
  the next generation was `state`.
- **Cause:** The restoration looked for production's rows by their values at the insert.
- **Fix:** It first applies the session's logged updates to those values. An update in which the sides are equal is not logged, so
  two such rows with equal foreign keys are still ambiguous.
- **Test:** `faults/session_is_inconclusive_after_reload.py`.
