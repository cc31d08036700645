# A lane could lack the session's last commit (LANE-2)

- **Found by:** the fault test, as 28 violations of P4.
- **How it showed:** In the two that were read, the write's commit was within the clocks' error before the next request.
- **Cause:** The search began with the earliest state that the error allows, and kept it if the response did not show
  the write.
- **Fix:** It begins with the earliest state that certainly has the commits up to the session's last write.
- **Test:** `a_request_that_several_states_reproduce_gets_one_with_the_commits_of_its_session` in
  `crates/replay/src/exclusive/state_search.rs`
