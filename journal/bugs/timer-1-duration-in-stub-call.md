# A duration in a call to a stub was a concurrency regression (TIMER-1)

- **Found by:** an independent tester (a model).
- **How it showed:** A correct candidate that took 20 ms longer had 96 against 0 in the sign test.
- **Cause:** The fix of RESTORE-7 found the control's duration, one digit, inside an order's ID.
- **Fix:** Only values of 4 characters or more are searched for.
- **Test:** `tests/cases/comparison/duration_in_stub_call_fails_gate.py`
