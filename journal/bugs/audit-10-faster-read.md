# A faster read was a concurrency regression (AUDIT-10)

- **Found by:** an independent tester (a model).
- **How it showed:** Another session read an order 20 ms after its creation. A correct candidate that was 30 ms faster
  failed the gate, with 58 cases against 0.
- **Cause:** `reorder_window` let the read overlap the write, and only the slower side saw the row.
- **Fix:** A read is not counted if the replay has changed its order with a write of another route that shares a rare
  value with it. Without such a value, the bias remains.
- **Test:** `tests/cases/concurrency/faster_read_is_concurrency_regression.py`
