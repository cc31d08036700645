# A job that ran while a request waited was that request's (TOKEN-2)

- **Found by:** an independent tester (a model).
- **How it showed:** A periodic Redis cleanup made 3 of 60 requests of production's own version `not_reproduced`, in one run.
- **Cause:** The job ran on both sides before the response, 7 ms apart. Its effects paired as a job's, but stayed in the round because they could be the request's own, and were then compared exactly. With a period of 0.5 s the control varies in its rounds too, which clears the difference. With 4 s it seldom does.
- **Fix:** If the sides differ, such effects are removed unless one side has them in each of four further executions.
- **What remains:** Celery's heartbeat with another load average (APPS-1) may have this cause, but pretix was not run again.
- **Test:** `stores/job_during_request_fails_gate.py`, which had 2 such verdicts in 160 requests. Its second route has the same write as its own, with a wrong time.
- **Cost:** One to four executions for such a request.
