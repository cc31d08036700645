# A write ran on its own commit and took the session's next equal one (HISTORY-27, FAULT-19)

- **Found by:** A tester (a model), of the core under faults.
- **How it showed:** With 2 to 20 ms of delay to the source, and a further write right after the response, a wrong increment was
  dated too late, so the next read matched. A correct candidate got a mismatch or `state`. Those are FAULT-19's two symptoms. That
  a crash of the database supplied the clock error there is inferred.
- **Cause:** The first view followed the request's own commit, and the control's increment paired with a later request's. The
  search then tried the right state, but both attempts ranked equally, and the first stayed.
- **Fix:** Of attempts that are otherwise equal, the one with fewer commits after the response is better.
- **Test:** `faults/next_request_hides_own_commit.py`, `faults/next_request_hides_own_commit_of_correct_candidate.py`.
