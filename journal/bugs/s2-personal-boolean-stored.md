# A personal boolean with an unknown name was stored (S2)

- **Found by:** the list of promises, from the documents.
- **Symptom:** `has_lupus: true` was unchanged. So was the `0` of `smoker: 0`, beside a token for `1`.
- **Cause:** Booleans were cleared by a denylist of names, and zero is its own token.
- **Fix:** In version 5 a boolean stays only if a rule keeps it, or its name and every key above it have only known words. The `1`
  of such a flag becomes `0`. The comparison knows that production's `false` is then no evidence, and compares the candidate with
  the control.
- **Cost:** An input with an unknown name takes the `false` branch until it is kept, and such a column can violate a partial
  index. Without a
  control, `true` in such an output is inconclusive, and `false` matches.
- **Test:** `names::a_personal_boolean_with_an_unknown_name_is_redacted` and
  `a_personal_flag_that_is_a_number_does_not_show_which_it_was` in `crates/masking/tests`.
  `masking::a_boolean_that_masking_clears_is_compared_with_the_control` in `crates/diff/tests`.
