# Commits of other rows kept a search from its split view (LOAD-3)

- **Found by:** a tester (a model), whose part was large, hot and long inputs.
- **How it showed:** A read that spanned a commit got a false mismatch or a false match in 12 of 12 requests, if 60 other
  rows of its table had just changed.
- **Cause:** Each commit on a table that the request had read was a state to try, and those used up the 32 attempts before
  the split views.
- **Fix:** States in which an attempt's rows are unchanged come after the split views. A search that ends at its limit
  without production's response gives no match.
- **Test:** `commits_of_other_rows_do_not_displace_a_split_view` in `crates/replay/src/engine/search/tests.rs`, and
  `tests/cases/load/busy_table_starves_split_view.py`

## A search that finds no state

- **How it showed:** With commits before a read's second and third statement, 4 of 4 correct requests were mismatches, and a
  wrong one matched because its error cancelled the state's.
- **Fix:** A field that the control does not reproduce is unsettled if it varies between states, or if a limit has ended the
  search. Such a request cannot match. It is a mismatch only for another field that differs on every comparable attempt, and
  otherwise `not_reproduced`, which fails the gate. [State verification](../state-verification.md) has the reasons.
- **Test:** `a_state_that_is_not_found_supports_only_a_difference_that_every_attempt_has`,
  `a_search_that_is_cut_short_settles_no_unreproduced_field`, and `tests/cases/load/unreproduced_state_decides_verdict.py`
- **Cost:** No execution.
