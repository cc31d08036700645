# A wrong value from a cyclic sequence was a match

- **Found by:** an independent tester (a model).
- **Symptom:** An off-by-one pickup number got 12 matches.
- **Cause:** Cyclic and descending sequences were not set back between rounds, so their values counted as random.
- **Fix:** They are aligned and set back like the others, but not moved ahead in a session replay.
- **Cost:** None.
- **Test:** `equal_inputs::sequences_of_every_kind_and_the_transaction_counter_are_aligned_without_autovacuum`.
