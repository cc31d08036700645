# Wrong prices matched in a shuffled list of objects with new keys (VERDICT-14, USER-14)

- **Found by:** an independent tester (a model).
- **How it showed:** A surcharge of 40 on every line matched in 12 of 12 requests. With rows in the order of their UUID
  keys, production's own version got 6 mismatches in 6.
- **Cause:** A new order was recognized only among equal elements, so each member was learned as a random value.
- **Fix:** Between two executions of the control, objects also count as moved if pairing them leaves fewer differences
  than their positions do.
- **Test:** `the_members_of_shuffled_objects_with_random_keys_are_compared` in
  `crates/diff/tests/comparison/random_parts.rs`
