# One date in 365 was its own token (MASK-1)

- **Found by:** CI: `masking/draft_ignores_the_route_of_a_body.py` failed in 1 run of 8.
- **Symptom:** Two of ten dates of birth were in the captures, although the draft tokenized the field.
- **Cause:** A random permutation of a year's days has one fixed point on average, and each run has a new key. Of 1,000 keys, 20
  left one of the script's ten dates unchanged and 1 left two; with the fix, none did. The failed run's key was not kept, so this
  cause is inferred. A birthday in the year 0 or 1 was never tokenized.
- **Fix:** In version 5 the days form keyed cycles, which have no fixed point. Only the first and last days of the years 0, 1 and
  9999 are sentinels.
- **Cost:** Two encryptions for a date in place of one.
- **Test:** `tokens::a_date_has_one_token_in_every_notation_and_is_never_its_own` and
  `a_birthday_without_a_year_is_tokenized_and_a_sentinel_is_not` in `crates/masking/tests`.
