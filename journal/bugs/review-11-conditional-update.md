# A conditional update failed the gate for production's own version (REVIEW-11)

- **Found by:** an independent tester (a model).
- **How it showed:** Six clients ran `UPDATE lots SET high = $1 WHERE high < $1`. All 90 requests matched, and the gate
  failed on an uncompared write.
- **Cause:** The fix of VERDICT-10. The order of the requests decides how many updates change a row, so one side has a
  surplus, and no rare value links it to a request.
- **Fix:** A contender also explains a surplus if it writes the same row alone, or if its route has that effect in only
  some of its successful requests. The surplus then counts in the concurrency test.
- **Cost:** A late extra write on such a route fails the gate only as a concurrency regression, from 24 requests.
- **Test:** `tests/cases/replay/conditional_update_fails_own_version.py`
