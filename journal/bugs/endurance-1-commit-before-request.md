# A regression matched if another writer had committed just before the request (ENDURANCE-1)

- **Found by:** a tester (a model), whose part was endurance, on the two-stage engine.
- **How it showed:** A deposit followed the closing of its account at once, and only the candidate credited it. 11 and 22 of 200 matched.
- **Cause:** A state before the commit was accepted although production had written nothing.
- **Fix:** None was needed. The branch engine rejects a state on which the control has a write that production lacks, and
  gave 100 mismatches for 100 deposits.
- **Test:** `tests/cases/replay/commit_just_before_request_hides_regression.py`
