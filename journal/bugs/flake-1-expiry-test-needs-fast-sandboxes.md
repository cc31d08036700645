# The expiry test needed sandboxes that start within its retention (FLAKE-1)

- **Found by:** A developer (a model), who ran the process tests at a load average of about 170 on 32 cores.
- **How it showed:** `a_generation_expires_with_its_captures` timed out. Generation 1 had expired, as expected, but no later
  request got a verdict. The partition started again every 19 to 31 s.
- **Cause:** The test. Its `retention_age` is 10 s, so every capture was purged before the sandboxes were ready. `up`
  reported the requests as `retention_expired`, which is correct.
- **Fix:** Once generation 1 has expired, the test restarts the log node with a retention of an hour, and then requires
  the same verdict. `a_run_that_retention_has_overtaken_gets_ahead_of_it` covers a replay during purges.
- **Test:** That test.
- **Cost:** None.
