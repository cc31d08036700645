# A crash loop stopped its partition (TRACE-3)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate crashed on a stored job, and again at each start. The partition started 12 times in
  90 s, and none of 41 requests got a verdict.
- **Cause:** The health check that clears a request did not include the service. So the later requests, which only
  waited for it, were the suspects.
- **Fix:** No request is cleared while a service is restarting, or within 2 s of its own failure. One that waits for a
  service is no suspect. If such a request is dropped as `unreplayable`, the crash is an uncompared effect, and an
  inconclusive verdict excuses none.
- **Failed attempt:** Only the first of these: under load the crash was noticed after the request had been cleared, and
  the partition started 21 times.
- **Cost:** Up to four attempts of twice `startup_timeout` each.
- **Test:** `tests/cases/failover/crash_loop_stops_run.py`
