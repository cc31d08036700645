# A time that was wrong by up to 60 s matched (ENGINE-5)

- **Found by:** a tester (a model), whose part was verdicts and the gate.
- **How it showed:** An expiry of 60 ms instead of 60 s matched in 20 of 20 requests that had waited 30 ms for a provider.
- **Cause:** Unless both sides had their effects at the same virtual times, all of `clock_tolerance` applied. Times were also
  compared in whole seconds.
- **Fix:** `ClockSpan` allows the longer side's virtual duration and one unit of the field, and for a response only the
  longer latency. A unit of a minute counts only if a minute may have ended during the request. `clock_tolerance` remains for
  rounds in real time, and for the effects of jobs and starts.
- **Second fix:** An extended window has its whole length as its duration, and two rounds of a random path have the longer one's plus production's latency.
- **What remains:** A job's time can come from its previous run or from its process's start, and each execution sets the wall clock anew. No duration bounds that difference.
- **Test:** `crates/diff/tests/comparison/times.rs`, and `tests/cases/engine/extra_wait_hides_wrong_expiry.py`
