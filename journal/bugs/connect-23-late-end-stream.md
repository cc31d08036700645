# The Envoy module dropped complete HTTP/2 exchanges

- **Found by:** an independent tester (a model).
- **How it showed:** When the service answered between the last byte of a body and END_STREAM, the copy was `aborted`:
  37 of 3,176 requests under load.
- **Cause:** The filter did not count `content-length`.
- **Fix:** A request is complete once it has its declared length.
- **Cost:** None.
- **Test:** `a_request_with_its_whole_length_is_complete_without_end_stream` in `crates/envoy-module/tests/envoy.rs`.
