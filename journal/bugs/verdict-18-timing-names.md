# A field named `elapsed` was never compared (VERDICT-18, USER-2)

- **Found by:** an independent tester (a model).
- **How it showed:** Sixty times the value matched in a response, a call and a row.
- **Cause:** Six names counted as generated, whether or not the control varied.
- **Fix:** The list is deleted. A measured duration is noise like any other.
- **Cost:** It caused [REVIEW-14](review-14-measured-duration.md).
- **Test:** `the_name_of_a_field_excuses_no_value` in `crates/diff/tests/comparison/clean_rounds.rs`
