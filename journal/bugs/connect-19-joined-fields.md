# Fields that Envoy joins differed

- **Found by:** an independent tester (a model).
- **How it showed:** Two `Vary` or `Cache-Control` fields gave production's own version 20 inconclusive verdicts, or 20
  mismatches without a control.
- **Cause:** Envoy joins such fields with a comma before the module sees them, and the comparison kept repeated fields
  apart.
- **Fix:** The comparison joins repeated fields in the same way, except `Set-Cookie`.
- **Cost:** None.
- **Test:** `repeated_fields_equal_their_joined_value` in `crates/diff/tests/comparison/responses.rs`.
