# Raising `sample_ratio` left no gap (TALLY-5)

- **Found by:** an independent tester (a model).
- **How it showed:** 20 unsampled sessions wrote, and read after the ratio became 1. Without a control, production's own version had 20 mismatches.
- **Cause:** An unsampled request was only counted as ineligible.
- **Fix:** None. An untraced gap at each increase fixed it and was undone: for `idle_timeout`, wrong charges in 5 of 100 checkouts
  were then `session_gap`, and the gate passed (WINDOW-5).
- **Test:** the expected failure `tests/cases/connectors/raised_sample_ratio_leaves_no_gap.py`, and `tests/cases/verdicts/raised_ratio_hides_regression.py`
