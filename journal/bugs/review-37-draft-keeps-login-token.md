# A draft kept a login token, diagnoses and one-time codes (REVIEW-37)

- **Found by:** an independent reviewer (a model).
- **Symptom:** `id` of `/api/Users/login`, `type` of `/account/health` and `result.code` were stored in clear.
- **Cause:** `login` was no credential, `health` was taken for the service's, and `result` for the kind of a code.
- **Fix:** A last segment such as `login` marks credentials, `account` or `records` makes `health` a person's,
  and the envelope `result` no longer qualifies `code`.
- **Cost:** These are word lists, so other names, such as `/users/{id}/conditions`, are still missed.
- **Test:** `names::a_login_a_health_record_and_a_code_in_an_envelope_are_not_safe` in `crates/masking/tests`.
