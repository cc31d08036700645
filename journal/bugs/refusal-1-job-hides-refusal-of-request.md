# A job's refused connection hid that of a request (REFUSAL-1)

- **Found by:** the short accuracy test on a loaded machine, which once missed one of four `refused_port` regressions.
- **How it showed:** The candidate connected to an undeclared port while it handled a request, and the verdict was `match`.
- **Cause:** A refused connection that is not HTTP was appended after all other effects, so it counted as the effect of a
  timer after the response. If a spare pair made the same connection without a request, it was removed as a job's. The
  accuracy test's candidate does that in each worker that gunicorn forks. That its miss had this cause is inferred.
- **Fix:** A connection that is refused before the first timer after the response precedes the late effects.
- **Cost:** None. A request that waits for a timer before it responds can still lose the refusal to a job with the same
  destination, which then fails the gate as an uncompared effect.
- **Test:** `tests/cases/background/refusal_of_job_hides_refusal_of_request.py`.
