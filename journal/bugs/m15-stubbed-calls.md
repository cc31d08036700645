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
- **Not fixed:** The number of such calls is not compared: a token cache or a new dependency changes it in a correct
  candidate. Nor are calls without `baggage`, which are mostly pollers', or calls in a run without a control.
- **Test:** `connectors/wrong_call_to_stub_matches.py`. `connectors/omitted_call_to_stub_matches.py` shows what remains.
