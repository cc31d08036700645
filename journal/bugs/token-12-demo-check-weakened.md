# The demo's masking check skipped a number after any digit (TOKEN-12)

- **Found by:** an independent tester (a model).
- **How it showed:** By the code, it would have missed a phone or card number after `%20`.
- **Cause:** The fix of a chance match inside timestamps exempted too much.
- **Fix:** Only a match inside a number of exactly 19 digits is exempt. That is still slightly less strict than counting
  every match.
- **Test:** the demo's process test runs the check. None shows the missed number.
