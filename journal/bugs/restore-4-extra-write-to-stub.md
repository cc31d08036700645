# A write to a stub that only the candidate made matched (RESTORE-4)

- **Found by:** an independent tester (a model).
- **How it showed:** The control sent a text message in 10 of 20 requests, and the candidate in all. All matched, and the gate passed.
- **Cause:** A stub counted as a new dependency in each request in which the control did not call it.
- **Fix:** That exception is removed, so the call is `extra`.
- **Rejected:** Remembering which stubs the control calls. A verdict would depend on the order of a partition's requests.
- **Cost:** A new dependency that a stub answers for `POST` or the like needs an `accept` rule. With randomly sampled calls, more requests
  are executed again: at a load average above 100, `comparison/sampled_stub_calls_fail_gate.py` once had 30 `budget` verdicts in 600.
- **Test:** `the_number_of_writes_to_a_stub_is_compared`, and `connectors/extra_call_to_stub_matches.py`
