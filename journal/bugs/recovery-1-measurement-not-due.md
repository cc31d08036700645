# After dropped copies, a serial key was not learned for 2,048 requests (RECOVERY-1)

- **Found by:** the promise check, which a tester (a model) wrote.
- **How it showed:** 557 `POST /carts` were `state` until the end of a run without a change log, with 1000000001 on both sides.
- **Cause:** A field that the control does not reproduce was measured only while its failure count was exactly 0, 8, 128 or 2,048.
  A request with a session gap makes no measurement but counts as a failure, and so does one that ends while another is
  starting. A script with 12 such requests gives the same verdicts and values. That the promise check had this cause is inferred.
- **Fix:** A measurement stays due until a request has made it.
- **Test:** `tests/cases/faults/session_gaps_prevent_learning_serial_key.py`
- **Cost:** None beyond the measurements that were meant to happen.
