# `policy check` passed a wildcard that kept health data and identity numbers

- **Found by:** an independent tester (a model).
- **Symptom:** `body.**.status` and `request.*` kept `hiv.status` and `passport_no`, with no error or warning.
- **Cause:** The check of sampled values skipped the two most sensitive classes, assuming that the check of selectors
  had reported them. That one sees only the wildcard.
- **Fix:** Each sampled field that is kept gets the check of its own names.
- **Cost:** A field that a rule names can be reported twice.
- **Test:** `drafts::the_check_refuses_a_wildcard_that_keeps_sensitive_data` in `crates/shadowtee/tests/masking`.
