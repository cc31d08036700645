# A random value in a binary body made production's own version a mismatch (USER-13)

- **Found by:** an independent tester (a model).
- **How it showed:** 20 of 20 Latin-1 pages, images and PDF files were mismatches.
- **Cause:** Noise is known only for numbers and strings, and a blame was never tested on the control.
- **Fix:** Before a field's first mismatch, the controls of rounds with equal inputs are compared as if one were the
  candidate. If half of those pairs are blamed too, the verdict is `nondeterministic`.
- **Rejected:** Any one blamed pair. That made 30% of the regressions beside random words inconclusive.
- **Cost:** Such a route needs a rule to pass the gate.
- **Test:** `a_random_value_that_no_format_describes_blames_nobody` in `crates/diff/tests/comparison/random_parts.rs`,
  and `tests/cases/comparison/random_non_utf8_body_mismatches_own_version.py`
