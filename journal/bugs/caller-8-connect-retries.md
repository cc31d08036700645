# A recorder defeats its callers' retries of a refused connection (CALLER-8)

- **Found by:** a tester (a model), of clients and connectors.
- **How it showed:** A provider refused connections for 0.5 s. Directly, a `POST` of `requests` with `Retry(total=5)` and a gRPC
  call with `wait_for_ready` succeeded. Through a recorder, both failed.
- **Cause:** The recorder has accepted the caller's connection, and can only close it. Callers take that for a call that may have
  been processed.
- **Fix:** None. Retrying in the recorder [harms the callers that fail over](../limits-of-following.md). That was reasoned, not
  built.
- **Test:** `tests/cases/clients/recorder_defeats_connect_retries.py`, an expected failure.
