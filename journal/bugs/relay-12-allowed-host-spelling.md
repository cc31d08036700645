# A recorder accepted `allowed_hosts` entries that never match (RELAY-12)

- **Found by:** an independent tester (a model).
- **How it showed:** With a port, a scheme or a leading dot in the entry, the recorder started and answered each call with 403.
- **Cause:** The patterns were not validated.
- **Fix:** Each entry of `allowed_hosts` and `tunnel_hosts` must be a host, `*.SUFFIX` or `*`.
- **Cost:** A file with another entry no longer loads. That includes `*pay.test`, which also allowed `otherpay.test`.
- **Test:** `connectors/allowed_host_spelling_fails_calls.py`, and `a_host_pattern_that_cannot_match_as_intended_is_invalid` in `crates/config/src/proxy.rs`.
