# One imprecise clock handover dropped every capture for many minutes (LOGBUG-6)

**Found by** an independent tester (a model).

**Symptom.** After 15 s of network delay during a rolling restart, every capture was dropped as `clock_unsynced` for about 17 minutes,
and restarts did not help. After an outage of 11 minutes and a reboot of two log hosts, it lasted 172 s more.

**Cause.** A new reference's own error is added to every agent's bound, and decays at 0.1 ms per second. It had no limit.

**Fix.** If that error exceeds three quarters of `max_clock_error`, the leader of shard 0 starts a new timeline from its estimate, which
has no such error. A node that has just rebooted first tries an agent's offer, which keeps the queued captures valid.

**Rejected.** Limiting the error: the bounds of a host that missed the handover would be false. Leaving it out of the agent's check:
workers look only twice `max_clock_error` ahead for reversed requests.

**Cost.** Captures that are queued at that moment are dropped as `clock_unsynced`, once.

**Test.** `an_imprecise_handover_starts_a_timeline_on_which_agents_are_precise_again`.
