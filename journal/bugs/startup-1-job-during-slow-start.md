# A job that ran during some starts failed the gate (STARTUP-1)

- **Found by:** CI, in `background_no_op_removal_fails_gate.py`, which failed now and then.
- **How it showed:** Production's own version failed the gate with a write of each side outside any request. That script
  passed 18 of 18 runs on a loaded machine. With a random delay of up to 3 s in each start, it failed 9 of 18.
- **Cause:** A start takes real time, so the load decides whether a job's first run falls into it. If it did for the
  serving pair and not for the second pair, nothing showed that the job's key is random. Likewise, one side could have
  more runs than the other. That CI's failure had this cause is inferred from the equal symptom.
- **Fix:** If the starts still differ, another pair runs its timers for 24 call windows. The first run of each job there
  shows its random values. Runs that only one side had, of a job that both sides repeat, are not counted. The run's
  requests and its end still compare that job.
- **Cost:** One more start of a pair, if the starts differ. An extra write of a start is missed if a periodic job of
  both sides writes the same columns or key template.
- **Test:** `tests/cases/background/job_during_slow_start_fails_gate.py`, which then passed 23 of 23 runs.
- **Second cause:** Once a start's Redis writes were compared, the script failed 1 of 12 runs, and 4 of 4 with delays
  that put two runs into each start of the control. The two equal keys of one process counted as separate samples, which
  made the key a choice from a small set. Equal differences now count once.
