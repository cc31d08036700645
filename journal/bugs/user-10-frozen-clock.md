# The frozen clock made a correct candidate a mismatch (USER-10)

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate that divided by its own duration got 12 of 12 mismatches.
- **Cause:** Every round had a clock that stood still.
- **Fix:** The first server error on a route is repeated once with a running clock. If that is clean, the concurrent
  replay's match stands, or else the verdict is `clock`.
- **Test:** `tests/cases/comparison/frozen_clock_fails_a_correct_candidate.py`
