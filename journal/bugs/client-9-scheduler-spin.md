# A scheduler spun because the monotonic clock outran the wall clock (CLIENT-9)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** Gitea 1.25 stalled its run after 73 verdicts. The script had 22 of 80 verdicts after 60 s.
- **Cause:** Each execution sets back only the wall clock. gocron sleeps until a job is due, and then loops until the wall clock agrees.
- **Fix:** An instance adds up those steps. If it has been busy for 1 s since a timer, and has responded, its wall clock shows the time without them for up to
  20 ms, which ends the loop. Redis is paused meanwhile, so no key expires.
  The monotonic clock cannot go back instead, and deferring such timers would stop the jobs that are compared. Restarting the service would empty its caches at each period.
  Gitea itself was not run again.
- **Test:** `tests/cases/timers/scheduler_spins_behind_monotonic_clock.py`
- **Cost:** At least 1 s of spinning for each run of such a job. Other late work that computes for over 1 s can read the later time in 20 ms of each second.
