# A text with a random and a masked term was a mismatch (ROUTE-4)

- **Found by:** an independent tester (a model).
- **How it showed:** A message had a random reference and the initial of a tokenized name. Production's own version had 15 of 15 mismatches.
- **Cause:** `remove_production_noise` recorded the control's random terms only if they were all that differed from production's.
- **Fix:** It records each random term. Such requests are inconclusive.
- **Test:** `tests/cases/verdicts/random_term_beside_masked_term_is_mismatch.py`, `a_random_term_beside_a_masked_one_is_no_mismatch`
