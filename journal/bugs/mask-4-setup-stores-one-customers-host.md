# `setup` stored the hosts of one or two customers (MASK-4)

- **Found by:** an independent tester (a model).
- **Symptom:** `marguerite.shops.test` got an origin and a section.
- **Cause:** Only three or more unknown subdomains counted as customers'.
- **Fix:** One subdomain that no dictionary has is enough. Its origin is added only if a service's `environment` names it.
- **Cost:** A provider with such a host that the service has from elsewhere needs its origin by hand. `setup` says so.
- **Failed attempt:** Judging the registered domain by the rule for keys that can be names. On model-written lists, it took 11 of 20
  providers for customers, such as Adyen and SendGrid, whose calls would then be refused. It kept 5 of 10 customers, such as `baker`.
- **Rejected by reasoning:** A host that an inbound request names is also an OAuth issuer's, and one path on several domains is also `/oauth/token`.
- **Still open:** A customer's own registered domain, and one or two subdomains that are English words.
- **Test:** `drafts::a_draft_names_no_customers_host_that_the_service_calls` in `crates/shadowtee/tests/masking`.
