# A wrong value in a noisy field passed for production's (VALUE-7)

- **Found by:** the property test of generated services, once it had more kinds of text.
- **How it showed:** A candidate with a wrong amount beside a random value differed from the control in every round, and
  matched.
- **Cause:** In one round, the control's value in another field was not yet described, so only the candidate seemed to
  reproduce production. Against production, any value of a noisy field is accepted. That round gave a match across rounds.
- **Fix:** A value in which the candidate deviates from the control also counts as a deviation from production, unless
  the control has one there too.
- **Test:** `a_service_with_one_changed_constant_never_matches` in `crates/diff/tests/comparison/generated_services.rs`,
  with the seeds 66 and 270.
