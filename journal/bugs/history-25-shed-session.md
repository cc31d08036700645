# A shed session resumed without a gap after a restart (HISTORY-25)

- **Found by:** A tester (a model), of the core under faults.
- **How it showed:** The candidate's added table lacked the rows of the shed requests, and the session's next read was a mismatch.
- **Cause:** The gap was only in memory, and a restoration took a request without a verdict for one without differences.
- **Fix:** A restored session has a gap if one of the requests whose attachments it reads has no verdict.
- **Test:** `faults/shed_session_resumes_after_restart.py`.
