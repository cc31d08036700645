# A wrong write at the start passed for a job's run (TIMERS-1)

**Found by** a tester (a model) of the engine's changes, before any release had it.

**Symptom.** A candidate zeroed 200 balances as it started, and the gate passed, because a job updates that column too.

**Cause.** The fix of STARTUP-1 removed a start's surplus effects by their shape alone.

**Fix.** A surplus effect must also change the same stored rows as one of the job's runs, and insert equally many.

**Still open.** Values are not compared, since those of a job depend on how often it has run. A wrong write to the job's own rows, or to a Redis key like the job's, still passes.

**Test.** `timers/startup_write_like_job_passes_gate.py`.
