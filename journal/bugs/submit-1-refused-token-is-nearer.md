# A refused token counted as nearer to production (SUBMIT-1)

- **Found by:** the short accuracy test.
- **How it showed:** One or two of about 40 checkouts of the unchanged `delivery` were `state`. Each was the second of two overlapping submissions, and its control answered 401 on every state.
- **Cause:** The first state preceded the other submission's commit, so the control made a call without a recording, and answered 502. `try_recorded_identifiers` then tried production's cookie, which got 401. That has fewer deviations, so the session kept production's cookie for the search, beside rows with its own.
- **Fix:** Other identifiers or keys replace a request's own only if they give production's status.
- **Test:** `replay/double_submit_loses_session_token.py`
- **Cost:** None.
