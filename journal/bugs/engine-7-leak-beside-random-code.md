# A wrong amount beside a random code matched (ENGINE-7)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** A discount that leaked into a text message matched if the text also had a random code.
- **Cause:** Any variation of the control cleared the whole field.
- **Fix:** `ControlChanges::has_variation` needs a change of the control that covers each differing term. See [evidence.md](../evidence.md).
- **Test:** `no_accepted_difference_noise_or_clean_round_turns_a_finding_into_a_match` in `crates/diff/tests/comparison/evidence.rs`,
  and `tests/cases/engine/leak_beside_random_code_matches.py`
- **Cost:** None for a request without a difference.
