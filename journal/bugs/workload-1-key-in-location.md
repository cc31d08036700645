# A UUID in `Location` made a correct candidate a mismatch (WORKLOAD-1)

- **Found by:** an independent tester (a model).
- **How it showed:** A correct Flask checkout got 453 mismatches in 2,819 requests, all a 404 or what follows from one.
- **Cause:** The whole URL was learned as one identifier. The sides did not deviate in it, since the key was mapped, so
  the candidate was given the control's URL.
- **Fix:** Only the key is learned (see VERDICT-2), and a value without a counterpart is translated term by term.
- **Test:** `each_side_gets_its_own_key_back_in_a_url_that_has_a_known_key` in
  `crates/diff/tests/comparison/random_parts.rs`, and `tests/cases/comparison/location_identifier_false_mismatch.py`
