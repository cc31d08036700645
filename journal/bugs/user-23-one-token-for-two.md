# One random value in place of two was a match (USER-23)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate's `admin_token` equalled its `share_token` in 12 matches.
- **Cause:** Counterparts were checked in one direction.
- **Fix:** They are checked in both.
- **Test:** `two_random_values_are_equal_on_both_sides_or_on_neither` in `crates/diff/tests/comparison/random_parts.rs`
