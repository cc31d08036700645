# The drafted grid stored coordinates in other units exactly

- **Found by:** an independent tester (a model).
- **Symptom:** Microdegrees and metres passed a grid of 0.01 unchanged.
- **Cause:** `generalize` was drafted from the name or the type alone.
- **Fix:** If a sampled number is beyond 360, or the column is an integer, the field is tokenized. A projected geometry
  is redacted, with a comment.
- **Cost:** Such a field needs a grid by hand.
- **Test:** `a_field_whose_values_do_not_fit_its_name_is_not_kept` in `crates/audit`, and
  `samples::a_draft_keeps_nothing_that_its_table_or_its_values_show_to_be_sensitive`.
