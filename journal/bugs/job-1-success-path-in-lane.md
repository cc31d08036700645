# A job's successful call made unrelated requests inconclusive (JOB-1)

- **Found by:** the accuracy test.
- **How it showed:** One run had 9 of 934 requests `nondeterministic` in `outbox.published_at`, all near the end of the
  traffic.
- **Cause:** Inferred: the probe had seen only the job's failing call. Near the concurrent replay's position, a lane's job
  found a recording and wrote a further column, which was taken for the request's write.
- **Fix:** In a lane, a call of no request gets no recording.
- **Test:** the short accuracy test, which showed it only in some runs
