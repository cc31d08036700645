# A random choice in place of the customer's matched (ENGINE-11)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** The candidate always drew one of two stores, also where the customer had chosen one.
- **Cause:** Any value of a learned set was noise. Only a fixed candidate beside a varying control was tested. In a long session, the two words could also be learned as one identifier.
- **Fix:** `check_fixed_control` continues a request's rounds until the control varies. After 16 differing rounds without that, it is a regression. If the control's
  value is in the request, one differing round in 32 is `not_reproduced`. A few words are no identifier.
- **Remains:** A wrong choice that only one round has matches if the control's is not in the request, since it looks like an uneven draw.
- **Test:** `a_random_choice_in_place_of_a_stored_one_is_no_match` and `another_choice_than_the_requests_in_one_round_is_no_match` in `crates/diff/tests/comparison/evidence.rs`,
  and `tests/cases/engine/ignored_stored_choice_matches.py`
- **Cost:** By calculation, about half a round for each request with a random choice.
