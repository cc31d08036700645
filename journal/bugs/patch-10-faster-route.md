# A faster route was a concurrency regression (PATCH-10)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate's webhook inserted a payment before an overlapping redirect did. The sign test had 47
  against 0.
- **Cause:** The fix of LEDGER-1 counted the redirect's missing insert.
- **Fix:** It is not counted if that side wrote the same row while a related request of another route was in progress.
- **Test:** `tests/cases/verdicts/faster_route_fails_gate.py`
