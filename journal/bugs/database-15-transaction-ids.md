# A stored transaction ID blamed any candidate with a migration

- **Found by:** an independent tester (a model).
- **Symptom:** A column with `txid_current()` gave 12 mismatches after an additive migration of 60 transactions.
- **Cause:** The migration advanced only the candidate's transaction counter.
- **Fix:** The counter is aligned with the sequences: the side that is behind commits empty transactions.
- **Cost:** One more pipelined statement for each side and round.
- **Test:** `equal_inputs::sequences_of_every_kind_and_the_transaction_counter_are_aligned_without_autovacuum`.
