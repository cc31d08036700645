# A job that commits in batches failed the gate (ENGINE-8)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** A candidate confirmed orders with one `UPDATE` instead of one for each order, and got `unowned_rows` on both
  sides.
- **Cause:** Effects without an owner were paired one transaction at a time.
- **Fix:** The transactions that remain unpaired are compared by their net change: first those of each shape, then all. That is
  how a request's writes are compared. The same holds for a start.
- **Test:** `tests/cases/engine/batched_job_fails_gate.py`
- **Cost:** One further comparison for each shape with unpaired transactions.
