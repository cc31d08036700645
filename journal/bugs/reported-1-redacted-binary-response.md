# A route with a redacted binary response got no verdict (REPORTED-1)

- **Found by:** a tester (a model), who repeated public bug reports.
- **How it showed:** A route returned a PDF, which the policy redacts. The unchanged version was inconclusive, and so was a
  candidate that returned an empty body.
- **Cause:** Only text was recognized as the counterpart of a redacted value, so the control never reproduced production.
- **Fix:** A redacted response, and a redacted binary body or part of a call, are compared only between the sides.
- **Test:** `a_redacted_binary_response_is_compared_with_the_controls` in `crates/diff/tests/comparison/masking.rs`
