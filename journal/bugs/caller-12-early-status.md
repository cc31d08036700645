# A provider's early status does not end a client stream (CALLER-12)

- **Found by:** a tester (a model), of clients and connectors.
- **How it showed:** A gRPC provider refused an upload after the first of five messages. Both sides sent all five, so every request was `state`.
- **Cause:** `handle_call` (`interceptor/src/server/calls.rs`) sends the recorded status only after the request has ended.
- **Fix:** None was attempted, for lack of time.
- **Test:** `tests/cases/clients/early_status_of_client_stream_fails_own_version.py`, an expected failure.
