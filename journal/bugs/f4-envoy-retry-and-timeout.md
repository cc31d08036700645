# The Envoy module saved requests that production executed twice, or never

- **Found by:** a review of the code and documents (a model).
- **How it showed:** A request that Envoy retried was one ordinary capture. One whose timeout expired during the connect
  was saved as a timeout, and replayed.
- **Cause:** The filter saw only the final response or the local reply's details.
- **Fix:** It reads `upstream.request_attempt_count` and `upstream.local_address`. Both kinds of request are dropped as
  `aborted`, with a gap. The test of a retried body now uses a call, since a retried call is still saved.
- **Cost:** A request whose first attempt only failed to connect is dropped too, because Envoy does not tell a filter
  why it retried.
- **Test:** `a_request_that_envoy_retries_leaves_a_gap_in_its_session` and
  `a_timeout_is_saved_only_if_the_request_had_a_connection` in `crates/envoy-module/tests/envoy.rs`.
