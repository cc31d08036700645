# One kill of the candidate made its session's later reads mismatches (HISTORY-26)

- **Found by:** A tester (a model), of the core under faults.
- **How it showed:** Both versions had the same code. After a `SIGKILL` during a deposit, each read of the balance was a mismatch,
  which the waiver for a crash does not cover.
- **Cause:** The killed execution became the session's patch, as a write that the candidate omits.
- **Fix:** If the failure is not blamed, the session keeps a repetition without it. The verdict and the count of crashes are
  unchanged.
- **Test:** `faults/killed_candidate_loses_session_write.py`.
- **Cost:** One execution for each such failure.
