# A disconnect or an internal redirect is a gap, and Envoy's added headers count as the service's

- **Found by:** a review of the code and documents (a model).
- **How it showed:** A request whose user disconnects, or whose response Envoy follows as an internal redirect, is dropped as
  `aborted`. A field from a route's `response_headers_to_add` is in the capture, so no side reproduces the response.
- **Cause:** In the first two cases the tee never gets the whole response. The router adds the field before any downstream
  filter runs.
- **Fix:** None.
- **Rejected:** Reading the response after a disconnect would hide the cancellation from production. An upstream filter would
  see both the redirect and the unchanged head, but it is a second front end, configured for each cluster.
- **Test:** `a_field_that_the_route_adds_to_the_response_is_not_copied` in `crates/envoy-module/tests/envoy.rs` is expected to
  fail. `a_request_that_envoy_redirects_leaves_a_gap_in_its_session` and `envoys_own_replies_are_not_saved_as_productions` there
  show the drops.
