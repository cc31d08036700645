# Without a control, any time equaled a tokenized one (USER-21)

- **Found by:** an independent tester (a model).
- **How it showed:** A date of birth that was one day early matched in 12 of 12 requests.
- **Cause:** Tokens do not keep distances, so every time in a tokenized field was tolerated.
- **Fix:** `masked_time.rs` masks each time within `clock_tolerance` of the candidate's, and looks for production's
  token. Any other time gives `masking`, since a correct computation on a tokenized time looks the same. The test that
  pinned the match of a time that was three hours late now expects that.
  The case script expected mismatches, which would blame that computation, and now expects `masking` for every request.
- **Rejected:** `masking` for every different token, which leaves no verdict for a response with a tokenized
  `created_at`.
- **Cost:** Without a control, a time that is computed from a tokenized one is inconclusive. So is one in milliseconds
  that is not the request's.
- **Second fix:** 1 of 12 wrong dates matched once. Under 9 of 200 random keys, the token of one of the script's dates is the next day, so
  the candidate returned the real date, which has production's token. The script now has such a key, and failed with it. If production
  returned a time as it received it, another time gives `masking` even if it has that token, unless it is the current date.
  So does a correct constant date that equals an input (TOKEN-6, open).
- **Test:** `without_a_control_a_tokenized_time_must_have_the_token_of_a_near_one` in
  `crates/diff/tests/comparison/masking.rs`, and `tests/cases/comparison/wrong_tokenized_date_matches_without_control.py`
