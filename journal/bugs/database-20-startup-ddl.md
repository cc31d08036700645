# DDL at the start turned a mismatch into a match (DATABASE-20)

- **Found by:** an independent tester (a model).
- **How it showed:** Both versions ran `ADD COLUMN IF NOT EXISTS` at each start. 12 of 12 regressions that a lane had
  seen were matches.
- **Cause:** The restart that confirms a mismatch repeated the DDL, which failed the lane. A verification without a lane
  was a match.
- **Fix:** DDL that the first start also ran needs no undo. After two failed lanes a verification gets a session replay,
  and is `sandbox_failed` if a lane had seen a difference.
- **Test:** `tests/cases/database/startup_ddl_turns_mismatch_into_match.py`
- **Second cause:** 1 of 12 requests still matched now and then. The first request followed the enabling commit within
  the clocks' error, so the lane began with the state before that commit. Neither side wrote there, the response was
  equal, and the search stopped. Any commit during a request had the same effect: 6 of 6 wrong writes matched.
- **Second fix:** A request that may write is taken to have written nothing only after attempts at its start, at its
  end, and before the three transactions that share the most identifiers with it. If a state gives writes that
  production lacks, every state must have been tried.
- **Cost:** Up to five further attempts in a lane for such a request, if production committed anything during it.
- **Second test:** `tests/cases/database/write_enabled_in_flight_matches.py`, and
  `a_write_that_another_commit_enabled_in_flight_is_found` in `crates/replay/src/exclusive/state_search.rs`
