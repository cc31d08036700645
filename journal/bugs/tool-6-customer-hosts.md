# `setup` printed and stored customers' host names

- **Found by:** an independent tester (a model).
- **Symptom:** Each called subdomain got an origin and a section, which also made the log keep it.
- **Cause:** Each sample's authority was taken verbatim.
- **Fix:** Three or more unknown subdomains of one domain get one `*.DOMAIN` route and no origin, and `setup` says so.
- **Cost:** A provider with three such hosts needs its origins by hand. One or two customers' hosts are still taken for
  providers'.
- **Test:** `drafts::a_draft_names_no_customers_host_that_the_service_calls` in `crates/shadowtee/tests/masking`.
