# A candidate that always made one random choice matched (M10, VALUE-2)

- **Found by:** a review of the documents (a model).
- **How it showed:** The control chose among warehouses, and the candidate always took the first. A PIN from 1,000
  values in place of a million matched too (VALUE-2).
- **Cause:** Only membership was checked, and one round without a repeat cleared a reused value.
- **Fix:** Until the candidate has had two values for one request, the request gets further rounds. One value in 16
  differing rounds with new processes is `reused`. Repeats are counted for both sides, and a candidate with far more has
  all of its values called `reused`.
  So has one whose first or last character is always `0` in 24 draws in which the control's is not (`profile/edges.rs`).
- **Cost:** A few rounds, once for each field with a choice. A field in which the control only rarely varies costs up to
  three times ten.
- **Remains:** Requests before the finding stay matches. A field that has passed is [tested again](../noise-cost.md#durations-choices-and-padding) only for a clear
  surplus, so a choice that is fixed for few requests can be missed. Testing every request would cost each up to 16 rounds.
  A code from too few values that is not padded shows only by its repeats, so a short run misses it.
- **Test:** `a_candidate_that_always_makes_one_of_the_controls_choices_is_a_mismatch` and
  `a_code_from_too_few_values_is_found` in `crates/diff/tests/comparison/constants.rs`
