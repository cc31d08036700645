# A late write that production lacked matched if the request did not name its row (TIMELINE-2)

- **Found by:** a tester (a model), whose part was the timeline.
- **How it showed:** A timer added points to a customer whom it had looked up, unless the order was cancelled. With each order
  cancelled after its response, 6 of 6 requests matched, although the candidate lacked that condition.
- **Cause:** Any row that the request did not refer to was taken for a job's.
- **Fix:** Such a row is the request's if a repetition writes it again, and a window without the request does not.
- **Test:** `tests/cases/background/late_write_of_unnamed_row_matches.py`
- **Cost:** Up to two executions, only for a late write that production lacks while the tables that were read have changed.
