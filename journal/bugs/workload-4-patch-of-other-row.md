# A lane lacked a session's own write without any fault (WORKLOAD-4)

- **Found by:** an independent tester (a model).
- **How it showed:** In 1 of 25 runs, reads got production's row in place of the candidate's. It showed again in 1 of 2
  runs of the script below.
- **Cause:** Inferred from the code: another session's insert that differed only in a client's key was taken for the
  request's own transaction, so the patch got that row's key.
- **Fix:** Among up to eight equal transactions, the one with the fewest other keys is taken.
- **Test:** `tests/cases/replay/ignored_column_has_no_patch.py` then passed 10 of 10 runs. No test shows it
  deterministically.
