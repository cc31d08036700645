# A regression beside a random path was sometimes `nondeterministic` (SPLIT-1)

- **Found by:** a run of `tests/cases/comparison/random_split.py`.
- **How it showed:** 2 of 80 regressions were no mismatch.
- **Cause:** By reading, the request was given up after 8 rounds, in which two pairs of new processes had not yet shown that the path is random. A simulation showed a second cause: only a
  quarter of the rounds have production's path on both sides, and 64 may have fewer than 8 of those.
- **Fix:** A control that takes several paths gets 32 rounds to show that, and the confirmation gets 128.
- **Remains:** A route's first request is inconclusive if the control takes the other path in all of its 8 rounds, by calculation once in 256 times.
- **Test:** `a_wrong_amount_beside_a_random_path_is_a_mismatch` in `crates/diff/tests/comparison/evidence.rs`
- **Cost:** More rounds only for requests that were given up.
