# After a write that was over budget, a lane lacked it (WORKLOAD-3, BUDGET-1)

- **Found by:** an independent tester (a model), and the fault test.
- **How it showed:** A later regression of the session matched (WORKLOAD-3). In the fault test with lanes, at a load average of up to 280, 4 of
  45,044 disclosed reads lacked the session's own value, which breaks P4 (BUDGET-1).
- **Cause:** No patch has the skipped write. A session replay could overrule the lane, and a mismatch in a field that the concurrent
  replay had shown too was reported with the lane's values.
- **Fix:** Such a lane can only give a match. Otherwise the session replay decides, with the trial of LEDGER-7, or the verdict
  is `budget`. **Partly open:** the regression is then no mismatch, although it fails the gate.
- **Test:** `make fault-test ARGUMENTS="--snapshot-method follow"`, and the expected failure `tests/cases/verdicts/skipped_write_demotes_mismatch.py`
