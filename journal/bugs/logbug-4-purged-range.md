# A replay of a partly purged range passed the gate (LOGBUG-4, OPERATE-4)

**Found by** two independent testers (models).

**Symptom.** After retention had purged 900 of a run's 1,000 captures, `run start --range-of 1` showed the whole range with `copied` 100,
no drop, and a gate that passed.

**Cause.** A shard started a new run's cursor at its purge point, and nothing recorded that.

**Fix.** The controller refuses such a start and names the earliest possible one. A default start is moved to the purge point. A purge can
still come between that check and the opening of the run, so the shard also records it with the run, and the gate then fails.

**Rejected.** Counting the purged captures as `retention_expired`: their number in an arbitrary range is gone with their index.

**Cost.** `--from` before the purge point, which used to mean "everything that is left", is an error.

**Tests.** `no_run_starts_in_a_range_that_retention_has_purged`, `a_run_knows_that_its_start_was_purged`,
`a_run_whose_totals_may_lack_requests_fails_the_gate`.
