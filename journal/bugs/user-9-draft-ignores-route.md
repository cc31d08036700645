# Drafts and the check ignored the route of a body

- **Found by:** an independent tester (a model).
- **Symptom:** `type` of `/patients/{id}/diagnoses`, `date` of `/date-of-birth`, `zone` of `/address` and `id` of
  `/sessions` were kept, without a warning.
- **Cause:** Only the keys of the body were judged. Tables had a restriction by their name, and routes had none.
- **Fix:** A route's literal segments count as keys above its fields. One function, `is_safe_in_owner`, says what may be
  kept in a sensitive route or table, for the draft and the check. `calibrate` and the report propose nothing there.
- **Cost:** Amounts in a route such as `/checkout/sessions` are tokenized, unless a preset keeps them. A hand-written
  policy can now fail `policy check`.
- **Test:** `drafts::a_draft_and_the_check_judge_a_body_by_its_route` in `crates/shadowtee/tests/masking`.
