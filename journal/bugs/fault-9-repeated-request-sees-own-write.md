# A repeated request saw its own write (FAULT-9)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** After a restart, the candidate found its own idempotency key and ignored the request, so correct
  reads were mismatches.
- **Cause:** A write without a counterpart had the position of its own request.
- **Fix:** It takes effect just after that. A repetition also lacks the rows that the candidate alone inserted from its
  start on, since old positions are folded. An update that only the candidate made is still visible to its own
  repetition after 15 s.
- **Cost:** One timestamp for each such row of a session.
- **Test:** `tests/cases/faults/repeated_request_sees_its_own_write.py`.
