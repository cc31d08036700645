# Two rules did not act as documented (VERDICT-25)

- **Found by:** an independent tester (a model).
- **How it showed:** `unordered` with `ignore`, and `generated` on a boolean, gave 20 mismatches in 20.
- **Cause:** Elements were paired by their ignored members too, and `generated` applied only to numbers and strings.
- **Fix:** The pairing leaves out the members that such a rule covers, and `generated` applies to any changed value.
- **Test:** `an_ignored_member_does_not_pair_unordered_elements_and_a_boolean_can_be_generated` in
  `crates/diff/tests/comparison/random_parts.rs`
