# Calls that a stub or a context-free recording answered were not compared

- **Found by:** a review of the code and documents (a model).
- **How it showed:** A candidate that sent another text to a stubbed provider, or another currency to a context-free
  route, matched in 10 of 10 requests.
- **Cause:** The worker answered such calls without recording them.
- **Fix:** A call with a request's context is now its effect. It is compared with the control's call on the same route,
  as a field in which production has no value. A first attempt without that last rule blamed production's own version
  for a random ID.
- **Cost:** A stub for telemetry with `baggage` can now show intended differences, which need a rule as on any other
  route.
- **Second fix:** An omitted or repeated call to a stub is a difference if its method is not safe.
  It does not count in the concurrency test, where a race for a cached token would always be the candidate's. A candidate
  that starts to cache such a call needs a rule.
- **Third fix:** A write to a stub without `baggage` belongs to the request that is executed alone, until the side is idle. Its path and number are
  compared. A route on which a side writes at another time is an exporter's, and is not compared from then on. Such a write makes a service
  without a database execute a sample of its requests again.
- **Rejected:** Comparing their content, or pairing them in the concurrent replay. Every exporter's batches would fail the gate.
- **Not fixed:** The number of the other calls is not compared: a token cache or a new dependency changes it in a correct
  candidate. Nor is the content of calls without `baggage`, or calls in a run without a control.
- **Test:** `the_number_of_writes_to_a_stub_is_compared` in `crates/diff/tests/comparison/calls.rs`,
  `connectors/wrong_call_to_stub_matches.py` and `connectors/omitted_call_to_stub_matches.py`.
  For the third fix, `connectors/stub_call_without_context_matches.py` and `connectors/exporter_to_stub_matches.py`.
  `the_body_of_a_write_without_context_is_compared` shows what remains.
