# State that leaked between requests passed the gate (VERDICT-4)

- **Found by:** an independent tester (a model).
- **How it showed:** A cache without the order in its key gave every row the first customer's amount. 60 of 60 matched,
  and the gate passed.
- **Cause:** The first request of a new process is correct, and one clean round was a match.
- **Fix:** As for RECORD-2. One `not_reproduced` verdict fails the gate. **Partly open:** a request whose very first
  round gets a process that has not served its route is still a match: 16 of 60 in one run, with a failed gate.
- **Rejected:** Holding every such difference against the candidate. A lane undoes rows and not memory, so a correct
  cache differs there too. It now counts only if the sides also differed in the concurrent replay.
- **Test:** `a_value_that_leaks_from_an_earlier_request_is_no_match` in `crates/diff/tests/comparison/clean_rounds.rs`.
  `tests/cases/verdicts/state_shared_between_requests_is_match.py` still fails.
- **Second fix:** If the sides differed in the concurrent replay, a lane's processes that have not served the route
  first execute its previous request. The script then had no match in 60.
- **Cost:** One further round for each route after a lane's start or restart.
