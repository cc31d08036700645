# A time with jitter made production's own version a mismatch (VERDICT-23, USER-12)

- **Found by:** an independent tester (a model).
- **How it showed:** 60 of 80 requests were mismatches.
- **Cause:** `clock_tolerance` applied even to a field that was measured as random.
- **Fix:** A random time has a measured distance, as a number has.
- **Test:** `a_time_with_jitter_is_noise_and_one_far_outside_it_is_not` in
  `crates/diff/tests/comparison/random_parts.rs`
