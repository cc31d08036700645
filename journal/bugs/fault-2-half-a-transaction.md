# A session kept half of a transaction that production had not committed (FAULT-2)

- **Found by:** a tester (a model), of faults.
- **How it showed:** After production's own 500, the client's retry violated the primary key of an added table, and was
  a mismatch.
- **Cause:** Production's rows stand for what both sides wrote alike. They lacked that part, and the patch got the rest.
- **Fix:** A transaction of the control is omitted on both sides if it has no counterpart, and production answered with
  another status or committed nothing else to its table. A transaction that only the candidate has shares the fate of
  the one before it. Keeping the whole transaction was rejected, since the client's retry must then fail on both sides.
- **Test:** `tests/cases/faults/retry_after_production_failure_mismatches.py`
