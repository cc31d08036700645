# A job that counts its runs at random intervals failed its own gate (JITTER-1, in part)

- **Found by:** a tester (a model), whose part was the fixes.
- **How it showed:** Every request matched, and the gate failed for an `unowned_write`. Three of six variants of a job that writes a counter and a time to a Redis hash reproduced it.
- **Cause:** The sides had run the job 98 and 117 times. Two new processes of the control are much nearer, or equal, so their distance was no measure of the noise.
- **Fix:** When a job's store writes first differ, a new pair runs it without requests. An integer is not compared if it grows by one step on both sides through a common range, and if their numbers of runs differ, by a factor below 1.5. The factor keeps a job that is started twice a finding.
- **Other options:** Accepting any number that changes between two runs would hide a wrong step and a doubled job. Comparing run by run fails, because a start has already used a random number of runs. Both were rejected by reasoning.
- **What remains:** A job with a random schedule that writes rows or makes calls was not tried, and by the code its surplus runs can fail the gate. A request's late write to such a counter is taken for the job's.
- **Test:** `stores/job_counter_fails_own_version.py`
- **Cost:** One start of a pair and up to 8 observations, once for each such kind of write.
