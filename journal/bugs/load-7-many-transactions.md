# A regression in a request's first transactions matched (LOAD-7, LOAD-14)

- **Found by:** a tester (a model), whose part was large, hot and long inputs.
- **How it showed:** With 20 idempotent transactions in a request, a wrong value in the first matched in 12 of 12 requests.
  With 300, production's own version was always `state`.
- **Cause:** The first view preceded only the 8 best-ranked commits, and a view was accepted if the remaining writes had
  counterparts. Paired commits also filled the 8 candidates for each further counterpart.
- **Fix:** The first view precedes every commit with a unique value of the request. A reproducing view is not accepted while
  it has a commit that may be the request's, by its rare values and its tables. The state before that commit is tried, and
  wins if it reproduces more transactions. That also covers a request with two transactions of which the first shares few
  values. Paired commits are skipped before the limit applies.
- **Test:** `the_first_view_precedes_all_of_many_commits` and
  `a_first_commit_that_shares_few_values_with_its_request_is_not_skipped` in `crates/replay/src/engine/search/tests.rs`, and
  `tests/cases/load/many_transactions_*.py`
- **Cost:** One further execution if a concurrent commit shares a rare value with a write.

## A commit without a shared value

- **How it showed:** A script written for the remainder: a wrong bonus and an omitted delete in a request's first transaction
  matched in 24 of 24 requests.
- **Fix:** The state before a commit in flight is tried whenever the control has fetched a row version from that commit or a
  later one. A deleted or moved row is not fetched, so that doubt is pursued while it is useful for the route and table, and at
  growing intervals otherwise. [State verification](../state-verification.md) has the options.
- **Test:** `a_fetched_row_of_a_commit_in_flight_needs_the_state_before_it` and the three tests after it, and
  `tests/cases/load/commit_without_shared_value_is_skipped.py`
- **Cost:** One execution for a write that reads a row which changed during its flight.
- **What remains:** A rare path whose first transaction only deletes or moves rows, shares no rare value, and does so in a table
  that other writers often change during that route's requests.
