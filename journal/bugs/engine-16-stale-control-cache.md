# One outdated cache of the control disabled a field (ENGINE-16, SERIAL-2)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** After a spare pair had once had an old price, a leaked discount in that field matched. So did an intermittent reference to the wrong new row (SERIAL-2).
- **Cause:** `has_varied` was kept for the route, was never cleared, and was also set by a value that follows from a sequence.
- **Fix:** Only the control's changes on the same request clear a difference. One between different inputs must have the candidate's value. `has_varied` now only
  decides how many rounds to spend.
- **Test:** `no_accepted_difference_noise_or_clean_round_turns_a_finding_into_a_match` in `crates/diff/tests/comparison/evidence.rs`,
  `an_intermittent_wrong_reference_to_a_sequences_keys_does_not_match` in `rows.rs`, and `tests/cases/engine/stale_control_cache_disables_field.py`
- **Cost:** A difference in a field that has varied gets rounds until the control varies again, and at most 16 before any restart.
