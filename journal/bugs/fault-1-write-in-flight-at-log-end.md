# A write in flight at the change log's end was doubled or lost (FAULT-1, FAULT-13)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** Both sides saw an increment twice and lacked later appends, and a correct read was a mismatch. A
  write that followed its response was lost (FAULT-13). HISTORY-1 had the same symptom in the long fault test.
- **Cause:** A request counted as wholly logged or wholly unlogged, by the time of its response. The first fix had a
  further error, which the load test showed in 3 of 5,070 reads: a history is complete only through the nanosecond
  before its last transaction, so a session that stayed on that time lacked that transaction.
- **Fix:** The log has a prefix of the request's transactions, which its counterparts show. The sides keep only the
  rest. The length of that prefix is logged, because a repetition no longer has the transactions.
- **Cost:** A write in the last call window of a log waits for its own window.
- **Test:** `tests/cases/faults/write_in_flight_at_log_end.py` and
  `tests/cases/faults/late_write_at_log_end_is_lost.py`.
