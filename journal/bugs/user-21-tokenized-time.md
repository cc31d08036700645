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
- **Remains:** In one of three runs of the script, 1 of 12 wrong dates matched. Inferred: the run's random key made the
  wrong date the real one, whose token production has. A correct candidate that computes that date looks the same.
- **Test:** `without_a_control_a_tokenized_time_must_have_the_token_of_a_near_one` in
  `crates/diff/tests/comparison/masking.rs`, and `tests/cases/user/wrong_tokenized_date_matches_without_control.py`
