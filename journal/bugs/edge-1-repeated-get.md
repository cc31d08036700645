# A GET that the gateway repeated had the calls of both executions

- **Found by:** an independent tester (a model), from the code.
- **How it showed:** The upstream got the same call context on both attempts, so a replay lacked half of the recorded
  calls.
- **Cause:** The retry sent the request unchanged.
- **Fix:** The copy gets a new ID before the retry, and the request a new `baggage` member.
- **Cost:** The first execution's calls stay in the log without a request, as those of an aborted request do.
- **Test:** `a_repeated_request_has_only_the_call_context_of_its_last_execution` in
  `crates/proxy/tests/proxy/upstream_closes.rs`.
