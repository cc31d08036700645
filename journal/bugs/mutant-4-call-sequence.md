# Dependent calls in the wrong order match, and so does an early retry (MUTANT-4, open)

- **Found by:** a tester (a model), whose part was planted regressions and refactorings.
- **How it showed:** A capture before its authorization matched, and so did a retry that ignored `Retry-After`.
- **Cause:** Calls are compared without their order and their times.
- **Not built:** A fixed order for writes that production made in turn. No recording says whether the second depends on the first, so each candidate that reorders independent writes, or makes them in parallel, would mismatch. The retry needs the virtual time of each attempt, which a call's effect lacks.
- **Test:** `tests/cases/comparison/call_sequence_matches.py`, expected to fail
