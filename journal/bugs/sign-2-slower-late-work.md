# Slower late work was a concurrency regression (SIGN-2)

- **Found by:** an independent tester (a model).
- **How it showed:** After the fix of AUDIT-2, a candidate whose late work took 250 ms instead of 50 failed a saved
  range's gate, with 50 cases against 0.
- **Cause:** The end of that work was estimated only from production's delay.
- **Fix:** A request is also exempt if a side made a call for an earlier request of its session after it was sent.
- **Test:** `tests/cases/background/slower_late_work_fails_gate.py`
