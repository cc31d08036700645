# Raising `sample_ratio` left no gap (TALLY-5)

- **Found by:** an independent tester (a model).
- **How it showed:** 20 unsampled sessions wrote, and read after the ratio became 1. Without a control, production's own version had 20 mismatches.
- **Cause:** An unsampled request was only counted as ineligible.
- **Fix:** A tee that has skipped a request for sampling reports an untraced gap when its ratio rises, as for the kill switch (CONNECT-29).
- **Cost:** A run without a control finds no mismatch during a rising `sample_ramp`, and for `idle_timeout` after an increase.
- **Limit:** Only a tee that runs during the increase reports it.
- **Test:** `connectors/raised_sample_ratio_leaves_no_gap.py`, and `a_higher_sample_ratio_is_a_gap_if_a_request_was_skipped` in
  `crates/tee/tests/admission.rs`.
