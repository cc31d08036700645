# The proxy turned a gRPC outage into `INTERNAL` (CLIENT-1)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** While a provider restarted, all 10 calls through the recorder failed, and all 10 direct ones succeeded after
  a retry.
- **Cause:** A failed connection became a reset of the stream, which gRPC clients report as `INTERNAL`, and do not retry.
- **Fix:** The proxy ends the call with `UNAVAILABLE`. A recorder saves that as the answer, so a replay gives the same, and
  earlier recordings still replay the reset that their callers got. `REFUSED_STREAM` has the same status, but would promise that
  the call was not processed.
- **Test:** `tests/cases/gateway/proxy_turns_grpc_outage_into_internal.py`
