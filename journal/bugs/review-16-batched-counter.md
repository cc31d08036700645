# A counter that a timer writes made production's own version inconclusive (REVIEW-16)

- **Found by:** an independent tester (a model).
- **How it showed:** 7 to 22 of 150 requests were `nondeterministic`.
- **Cause:** The fix of RECORD-2. The sides' timers fire in different rounds, and the control's own variation counted
  only between rounds with equal inputs.
- **Fix:** It counts between any two rounds that both have new processes, or both have not.
- **Test:** `tests/cases/background/batched_counter_is_inconclusive.py`
