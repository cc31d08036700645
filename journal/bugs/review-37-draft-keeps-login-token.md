# A draft kept a login token, diagnoses and one-time codes (REVIEW-37)

- **Found by:** an independent reviewer (a model).
- **Symptom:** `id` of `/api/Users/login`, `type` of `/account/health` and `result.code` were stored in clear.
- **Cause:** `login` was no credential, `health` was taken for the service's, and `result` for the kind of a code.
- **Fix:** A last segment such as `login` marks credentials, `account` or `records` makes `health` a person's,
  and the envelope `result` no longer qualifies `code`.
- **Second fix:** Those are word lists, which missed `/users/{id}/conditions`. Under a route, table or key with an unknown word, and for
  a person's bare `type`, a draft now keeps a label only if all its values are known states. In a person's records with an unknown
  name it keeps no measurements or dates either.
- **Cost:** More labels of a service with unusual nouns are tokenized until they are reviewed.
- **Test:** `names::a_login_a_health_record_and_a_code_in_an_envelope_are_not_safe` in `crates/masking/tests`, and
  `drafts::under_an_unknown_subject_a_draft_keeps_only_states_and_bookkeeping` in `crates/shadowtee/tests/masking`.
