# A candidate that always answers false for a cleared boolean matches (GROUP-2)

- **Found by:** an independent tester (a model).
- **How it showed:** Production answered `is_refrigerated: true`, and the candidate always `false`. 12 of 12 requests
  matched, and the gate passed.
- **Cause:** Since the fix of S2, a boolean with an unknown name is `false` in the capture and in the snapshot, so all
  three sides agree.
- **Fix:** None. As for M6, only the real value shows the regression, and any token that keeps a boolean's two values
  apart discloses it. The fix of S2 stays, because a stored personal value cannot be taken back, whereas `keep` restores
  the comparison.
- **Test:** the expected failure `tests/cases/masking/cleared_boolean_regression_matches.py`
