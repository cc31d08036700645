# A partition waited for the outcome of a request that it had skipped (FLAKE-6)

- **Found by:** A developer (a model), who repeated the process tests on overloaded cores.
- **How it showed:** `a_generation_expires_with_its_captures` had no verdict for 180 s after retention had overtaken its run
  several times. Pausing the worker for 14 s reproduced it: one request held back 137 later results.
- **Cause:** The log's index omits commits without verdicts, such as the one that skips the purge margin. The first request after it
  waited for the outcome of its session's skipped request, which only a later verdict would have completed, until `max_lag`.
- **Fix:** If no commit with verdicts covers a request, the log answers with the cursor of its slot.
- **Test:** `a_request_in_a_commit_without_verdicts_has_a_complete_outcome`
