# A candidate's large responses exhausted a worker's memory (LOAD-13)

- **Found by:** a tester (a model), whose part was load.
- **How it showed:** With responses of 20 MB, the worker had 3 GiB after 20 s, while the first mismatch waited for spare pairs.
- **Cause:** Only production's capture was counted. Up to 256 requests kept their first executions meanwhile.
- **Fix:** A request is charged for each side's response, calls, rows and Redis values. Above half of the partition's buffer, later
  requests wait before their first execution. [Memory bounds](../memory-bounds.md) has the options.
- **Test:** `tests/cases/load/large_candidate_responses_exhaust_memory.py`, and `a_request_that_waits_for_memory_lets_an_earlier_one_pass`
- **Cost:** Requests with such results run a few at a time. No request gets a further execution.
