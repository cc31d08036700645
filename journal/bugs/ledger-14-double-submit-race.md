# A candidate that charged each double submit twice passed the gate (LEDGER-14)

- **Found by:** an independent tester (a model).
- **How it showed:** Without production's lock, it made 158 charges for 80 carts. The sign test had 35 against 45.
- **Cause:** If the second request won the control's lock, the first lacked its call, and counted against the control. Both
  sides had the second's extra call, which counted for neither.
- **Fix:** If both sides make an extra call for a request of the same route with a shared rare value, a call that one side
  omits counts against the other.
- **Test:** `tests/cases/concurrency/double_submit_race_matches.py`
