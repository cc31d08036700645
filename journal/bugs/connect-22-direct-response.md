# Envoy's `direct_response` routes were drops and session gaps

- **Found by:** an independent tester (a model).
- **How it showed:** One such request in each session made production's own version fail the gate.
- **Cause:** Every other local reply was taken for a failure to connect, and the request had already been counted as
  copied.
- **Fix:** A request whose route has no cluster is counted at its response: as `route_filter` if Envoy answered it, and
  as usual if a later filter routed it.
- **Cost:** One more callback for each request, which the module now needs from Envoy.
- **Test:** `a_direct_response_is_ineligible_and_leaves_no_gap` in `crates/envoy-module/tests/envoy.rs`.
