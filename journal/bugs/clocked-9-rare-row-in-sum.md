# A rare wrong value in an added column matched if only a sum read it (CLOCKED-9)

- **Found by:** a tester (a model).
- **How it showed:** A reader with a fallback for `NULL` equals production as long as it lacks the row.
- **Cause:** Only a sample of each route's matches got the shared rows that no message mentions. That sample became
  sparse unless it met a wrong row.
- **Fix:** A sampled request is also executed with altered values in those rows. That shows whether the route reads
  them, whether or not one is wrong. Each later request of such a route gets the newest 1,024 from the start.
- **What remains:** A wrong row is missed if 1,024 newer ones precede its first read, or if no sampled request of the
  route has read an unmentioned row yet.
- **Cost:** One more execution for each sampled match. Such a route loads up to 1,024 rows of a table for each
  execution.
- **Test:** `tests/cases/replay/rare_wrong_new_column_in_sum_matches.py`
