# A restart erased the state behind a wrong row (RECORD-2)

- **Found by:** an independent tester (a model).
- **How it showed:** A voucher was kept in memory, and the checkout stored 5000 for 500. Three rounds showed it, the
  fourth followed a restart, and 10 of 10 matched.
- **Cause:** Any clean round was a match, even one in which the control had lost its state too.
- **Fix:** A clean round clears a difference only in a field in which the control varies between comparable rounds. A
  change across the first restart does not count as such. The lane then gives `not_reproduced`, and the session replay
  finds the mismatch.
- **Rejected:** Failing the gate after two deviating rounds. For a random value that 5% of the executions take, the
  candidate draws it twice and the control never in about an eighth of first encounters. Three rounds in a row bring
  that to about 0.1%. Both figures are calculated.
- **Cost:** Up to twelve restarts, once for each field.
- **Test:** `a_restart_that_erases_the_state_of_both_sides_clears_nothing` in
  `crates/diff/tests/comparison/clean_rounds.rs`, and `tests/cases/replay/session_state_in_memory_hides_wrong_row.py`
