# A faster candidate was a mismatch in `took_ms` (REVIEW-14)

- **Found by:** an independent tester (a model).
- **How it showed:** A search took 10 ms in place of 50 ms and said so. All 12 requests were mismatches.
- **Cause:** Since the fix of USER-2, the field is a random number, which must be near the control's.
- **Fix:** `profile/duration.rs` compares the numbers with the latencies of six rounds or more. If, in one unit, the
  least unreported time is about equal on both sides and below the change, the field is a duration, and any number
  matches.
- **Rejected:** Names, which caused USER-2. Accepting any number that fits into the latency, which a small random amount
  does too.
- **Remains:** A duration that covers only a part of the sides' difference in speed needs a `generated` rule.
- **Test:** `a_number_may_differ_by_as_much_as_the_latency_and_not_otherwise` in
  `crates/diff/tests/comparison/constants.rs`, and `tests/cases/comparison/faster_candidate_mismatches_in_timing_field.py`
