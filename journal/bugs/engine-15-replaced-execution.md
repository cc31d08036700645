# A search discarded the serving pair's wrong answer (ENGINE-15)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** A leaked discount matched if another writer committed during the request.
- **Cause:** `search_state` and a dozen other callers replaced the first execution with a spare pair's, which lacks the leak.
- **Fix:** `keep_difference` keeps the first execution and each of `execute_again` if its sides differ. Before the verdict, one with a difference that the rounds lack is repeated
  on its own inputs, and is evidence unless that repeats it.
- **Test:** `tests/cases/engine/retried_request_hides_leak.py`
- **Cost:** One more comparison of the sides for each execution, and one more execution for each replaced one with a further difference.
