# A failed request took its retry's commit (HISTORY-16, HISTORY-17, HISTORY-24)

- **Found by:** A tester (a model), of the core under faults.
- **How it showed:** A write got 500 in production, and the client repeated it at once. The candidate's added table had the row
  twice, so the next read was a false mismatch (16). With a clock error of 100 ms, the retry ran on a state with its own commit: a
  regression in an idempotent write matched, and an increment was doubled (17). That is FAULT-19's symptom, beside a crash of the
  database too, but FAULT-19 itself was never reproduced.
- **Cause:** The search for counterparts reached to the end of the call window, and a commit within its error of the response was
  claimed as certain.
- **Fix:** If production failed and the control did not fail alike, only a commit to the same rows before the response can be the counterpart, and
  only one that certainly precedes it is claimed. The first attempt limited only the range of the search, and 3 of 4 reads stayed
  wrong, because the
  request then took an earlier update of another row on an earlier state.
- **Test:** `faults/failed_write_takes_update_of_other_row.py` (24, that other row),
  `faults/prompt_retry_doubles_difference.py`, `faults/clock_error_gives_retry_its_own_commit.py`.
