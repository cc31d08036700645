# A gRPC error after its headers was replayed as trailers-only (CLIENT-8)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** A candidate with a retry policy repeated 12 of 12 calls that it would not have repeated in production.
- **Cause:** The decoded form did not say whether the status had a block of its own.
- **Fix:** A recording has the pseudo-header `:separate-status`, and an earlier one is replayed as before. For the converse, a side that
  sends `unavailable` after its headers gets `unretryable-error`. Other codes are not marked, since few retry policies have them.
- **Test:** `tests/cases/stores/grpc_error_after_headers_is_retried.py`, `an_error_after_the_headers_is_answered_as_one`
- **Cost:** One empty header in such a recording.
