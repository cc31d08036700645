# A wrong late update matched after many useless waits (LEDGER-11)

- **Found by:** an independent tester (a model).
- **How it showed:** An order's tip was stored 1 s after the response, a hundred times too high. It matched, and the gate
  passed.
- **Cause:** The rows of each session's next request had used up the route's long waits.
- **Fix:** Effects that name no request in progress have a backoff of their own.
- **Test:** `tests/cases/background/wrong_late_update_matches.py`
