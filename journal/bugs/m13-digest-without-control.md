# Without a control, a wrong digest matched (M13)

- **Found by:** a review of the documents (a model).
- **How it showed:** A candidate's signature differed from production's in every execution, and the request matched.
- **Cause:** A digest of masked data cannot be production's, so that difference was dropped, and the candidate's value was
  compared with the control's. It was dropped too if the run had no control.
- **Fix:** In such a run the difference stays. It blames nobody, since a correct digest looks the same, so the verdict is
  `masking`. Other fields can still make the request a mismatch.
- **Cost:** Without a control, a route with such a digest has no matches until a `generated` rule names the field.
- **Remains:** Such a run compares no rows, since a capture has none. It accepts any cookie, and a digest of a serial or
  of the time, which it cannot tell from an identifier. After an untraced gap it cannot tell a lost write from a regression.
- **Test:** `without_a_control_a_digest_that_is_not_productions_is_inconclusive` in `crates/diff/tests/comparison/masking.rs`.
  `without_a_control_a_wrong_row_is_no_match` in `known_issues.rs` is expected to fail.
