# A forward recorder logged a customer's subdomain

- **Found by:** an independent tester (a model).
- **How it showed:** A failed call logged `origin=morwenna-tregarthen.hooks.test:443`.
- **Cause:** For a forward recorder, the logged origin is the request's own host.
- **Fix:** The log has only the last two labels, also where the error's text repeats the host.
- **Cost:** Hosts under one domain look alike in that log.
- **Test:** `a_redacted_host_has_no_subdomain` in `crates/proxy/src/route.rs`.
