# A remembered time blamed a faster candidate (TIMERS-7)

- **Found by:** a tester (a model), on virtual timers.
- **Symptom:** A candidate made two calls in parallel, and kept the time. The next request returned it 150 ms earlier, and was a mismatch.
- **Cause:** The tolerance covered only the waits of that request.
- **Fix:** Once the sides of a session have waited for different times, its later requests tolerate the longer wait.
- **Cost:** In such a session, a time that is wrong by less than that wait matches.
- **Test:** `timers/remembered_time_blames_faster_candidate.py`.
