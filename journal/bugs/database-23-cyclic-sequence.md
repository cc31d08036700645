# A wrong value from a cyclic sequence was a match

- **Found by:** an independent tester (a model).
- **Symptom:** An off-by-one pickup number got 12 matches.
- **Cause:** Cyclic and descending sequences were not set back between rounds, so their values counted as random.
- **Fix:** They are aligned and set back like the others, but not moved ahead in a session replay.
- **Cost:** None.
- **Test:** `equal_inputs::sequences_of_every_kind_and_the_transaction_counter_are_aligned_without_autovacuum`.
- **Second cause:** 1 of 12 requests still matched, in 7 of 12 runs. The lane's sequence was one behind production's, so
  the candidate that added one had production's value, and that was a match after one round. The guess that it shared a
  cause with DATABASE-20 was wrong.
- **Second fix:** A candidate that has production's value where the control has another must show that with two sets of
  inputs, once for each field. Restarts also no longer wait for rounds that reproduce production, which had let one
  request use up its 64 rounds.
- **Second test:** `a_wrong_value_from_a_sequence_is_no_match_where_it_happens_to_be_productions` in
  `crates/diff/tests/comparison/clean_rounds.rs`
