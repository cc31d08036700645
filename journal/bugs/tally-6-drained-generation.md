# A drained generation made a periodic job fail the gate (TALLY-6)

- **Found by:** an independent tester (a model).
- **How it showed:** With a new generation every 15 s, a correct candidate failed with 1 or 3 `unowned_rows` of the control.
- **Cause:** The environment was dropped between the two sides' runs of the job.
- **Fix:** It first waits for the counterparts, as at a run's end (FLUSH-1). **Partly open:** the script still failed in one of two runs, at a
  load average of 125. The inferred cause is a side that starts more than one period before the other.
- **Cost:** A drained generation's sandboxes can run for 2 s longer, or 15 s after a Redis removal of nothing.
- **Test:** `tests/cases/verdicts/drained_generation_fails_own_version.py`
