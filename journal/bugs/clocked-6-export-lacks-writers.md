# A test file lacked the writers of the added columns that it read (CLOCKED-6)

- **Found by:** a tester (a model).
- **How it showed:** 3 correct reads were `not_reproduced` in `shadowtee test`, which then failed.
- **Cause:** `export` wrote only the selected sessions.
- **Fix:** For each request that is `not_reproduced` with the run's candidate, it finds the writers of its tables in the
  run's logged differences, and adds their sessions. That is repeated up to three times.
- **Cost:** One scan of the run's differences and verdicts, and one more execution of the sessions, each time.
- **Test:** `tests/cases/operations/test_file_blames_added_column.py`, which now requires 6 matches instead of no
  mismatch
