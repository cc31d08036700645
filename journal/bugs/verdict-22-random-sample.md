# A random sample made production's own version a mismatch (VERDICT-22)

- **Found by:** an independent tester (a model).
- **How it showed:** `ORDER BY random()` with a boolean column gave 8 mismatches in 9.
- **Cause:** Noise is known only for numbers and strings, and a blame was never tested on the control.
- **Fix:** Before a field's first mismatch, the controls of rounds with equal inputs are compared as if one were the
  candidate. If half of those pairs are blamed too, the verdict is `nondeterministic`.
- **Rejected:** Any one blamed pair. That made 30% of the regressions beside random words inconclusive.
- **Cost:** Such a route needs a rule to pass the gate.
- **Test:** `a_random_value_that_no_format_describes_blames_nobody` in `crates/diff/tests/comparison/random_parts.rs`,
  and `tests/cases/verdicts/random_sample_is_mismatch.py`
