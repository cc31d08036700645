# A random value in place of the client's key matched (ENGINE-10)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** After 700 checkouts with a random key, a candidate that ignored the client's idempotency key matched.
- **Cause:** After 1,024 draws, one round was enough for any new value of the right format.
- **Fix:** A value gets a second round if the control's is in the request or in an answer to a call, or if production has it too, in a message or a logged row.
  The control has not drawn such a value. The further rounds then find it constant.
- **Remains:** A stored value that only goes to Redis, Kafka or a masked column has no counterpart of production's, and still gets one round.
- **Test:** `a_random_value_in_place_of_a_sent_or_stored_one_is_a_mismatch_after_any_number_of_draws` in `crates/diff/tests/comparison/evidence.rs`,
  and `tests/cases/engine/ignored_idempotency_key_matches.py`
- **Cost:** One more round for such a request, and only if its sides differ there.
