# One race on a row failed the gate (CHECK-1)

- **Found by:** an independent tester (a model).
- **How it showed:** After the fix of M8, a correct candidate got a concurrency regression from a single race.
- **Cause:** A row that has diverged once differs in each later write, and each was counted as a case of the sign test.
- **Fix:** A row is counted once, and only if two writers of it were in progress. So a lost update on fewer than 24 rows
  passes again, and M8 is only partly fixed. Its script now has 60 rows.
- **Test:** `tests/cases/concurrency/one_race_fails_gate.py`
