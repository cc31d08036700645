# The gate passed a run that the candidate had stopped (TRACE-7)

- **Found by:** an independent tester (a model).
- **How it showed:** After 200 matches, a request put the candidate into a crash loop. With 16 requests pending and no
  progress, the gate passed.
- **Cause:** Pending requests counted only toward `min_compared_ratio`, like drops, which do not depend on the candidate.
- **Fix:** One pending request fails the gate if the run was cancelled, has a problem, or has an end and has not finished.
- **Cost:** A cancelled run with pending requests must be replayed again for a release.
- **Test:** `pending_requests_fail_the_gate_unless_they_are_the_newest_of_a_healthy_live_run` in
  `crates/report/tests/report/gate.rs`, and `tests/cases/failover/stalled_run_passes_gate.py`.
