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
