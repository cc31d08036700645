# A wrong write at the start passed for a job's run (TIMERS-1)

**Found by** a tester (a model) of the engine's changes, before any release had it.

**Symptom.** A candidate zeroed 200 balances as it started, and the gate passed, because a job updates that column too.

**Cause.** The fix of STARTUP-1 removed a start's surplus effects by their shape alone.

**Fix.** A surplus effect must also change the same stored rows as one of the job's runs, and insert equally many.

**Second fix.** A wrong write to the job's own rows, or to a Redis key like the job's, still passed. A job's values can depend on how often it has run, so `is_run_of_job` exempts
the terms that vary among the control's runs, and compares all others. It needs no further execution.

**Test.** `timers/startup_write_like_job_passes_gate.py`, `timers/startup_write_to_row_of_job_passes_gate.py` and `a_write_is_a_run_of_a_job_only_with_the_values_that_all_runs_have`.
