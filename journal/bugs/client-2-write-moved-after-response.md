# A write that the candidate moved behind its response matched (CLIENT-2)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** The candidate inserted a cart 2 s after its response. 24 of 24 requests matched, although each read after
  0.1 s would have found no cart.
- **Cause:** The sides' rows were equal at the end of the call window, so the session had no patch, and read production's earlier commit.
- **Fix:** If the candidate writes a row after a timer, and the control only before its response, the session's reads get a patch that
  undoes the write during the candidate's delay (`differences/delays.rs`). Other sessions do not see the delay: with a timer of 0 ms,
  each of their reads of a busy row within a few milliseconds would be a mismatch.
- **A wrong first fix (RECHECK-8):** It hid the write from the session's writes too. A tester (a model), whose part was the fixes, showed
  that ordered write-behind then failed in 12 of 12 sessions, because the second write's timer fires after the first one's.
- **Test:** `tests/cases/background/write_moved_after_response_matches.py` and `tests/cases/background/ordered_delayed_writes_mismatch.py`
- **Cost:** No execution.
- **What remains:** Only reads see the delay, only with a change log, and not after their session has moved. A late write that the
  candidate delays further is not dated.
