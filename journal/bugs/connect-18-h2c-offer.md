# Java's default HTTP client made every call differ

- **Found by:** an independent tester (a model).
- **How it showed:** Production's own version got 20 inconclusive verdicts, or 20 mismatches without a control, in
  `headers.upgrade` and `headers.http2-settings`.
- **Cause:** The recorder removes both fields as hop-by-hop, the interceptor keeps them, and the comparison did not skip
  them.
- **Fix:** The comparison skips both.
- **Cost:** None.
- **Test:** `an_offer_of_h2c_is_not_a_difference` in `crates/diff/tests/comparison/calls.rs`.
