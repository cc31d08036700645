# A write that the candidate moved behind its response matched (CLIENT-2)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** The candidate inserted a cart 2 s after its response. 24 of 24 requests matched, although each read after
  0.1 s would have found no cart.
- **Cause:** The sides' rows were equal at the end of the call window, so the session had no patch, and read production's earlier commit.
- **Fix:** If the candidate writes a row after a timer, and the control only before its response, the session's patch undoes
  that write at the response and repeats it after the candidate's delay (`differences/delays.rs`). Other sessions do not see the
  delay: with a timer of 0 ms, each of their reads of a busy row within a few milliseconds would be a mismatch.
- **Test:** `tests/cases/background/write_moved_after_response_matches.py`
- **Cost:** No execution, and two stored differences for each delayed row.
- **What remains:** Without a change log, a session's writes have no time. A late write that the candidate delays further is not dated.
