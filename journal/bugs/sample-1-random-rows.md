# A list of random rows failed against its own version (SAMPLE-1)

- **Found by:** not recorded. It was first listed with the branch engine, from a simulation.
- **How it showed:** Of 360 simulated requests for 4 of 12 rows beside a constant one, 123 were mismatches and 22 `not_reproduced`. For 3 of 200 rows, 28 and 10 were.
- **Cause:** An element that the control shared with production by chance had to be the candidate's too. A choice among six words had also been learned as identifiers, whose counterparts then had to stay.
- **Fix:** Such an element is noise once another round's control lacks it. A known counterpart does not count in a field that is a choice. A request whose sides differ only in random fields gets 32 rounds instead of 8.
- **A hole that this showed:** With other rounds, `a_regression_next_to_noise_is_a_mismatch` drew a random element that equalled the wrong constant one, and matched. The count of such elements applied only to rounds with different inputs,
  which never have production's. It now applies to all, unless the field is a choice.
- **What remains:** One of the 720 requests is `not_reproduced`: both sides drew the same 4 of 12 rows, in another order.
- **Test:** `a_random_sample_of_rows_matches_unless_its_constant_row_is_replaced`
- **Cost:** Up to 24 further rounds for a request that would have been `not_reproduced`. A candidate that replaces the constant row had the same verdicts before and after.
