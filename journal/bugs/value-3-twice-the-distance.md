# A random number could be twice as far as documented (VALUE-3)

- **Found by:** an independent tester (a model).
- **How it showed:** A delay of 500 to 599 matched one of 300 to 399.
- **Cause:** `ValueFormat::accepts` doubled the greatest distance that two of the control's values had.
- **Fix:** The factor is gone.
- **Cost:** More requests are executed again until the range is measured.
- **Test:** `a_random_number_is_no_further_from_the_controls_than_two_of_the_controls_were` in
  `crates/diff/tests/comparison/constants.rs`
