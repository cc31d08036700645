# A digest of a random cookie was a mismatch of production's own version (ADOPT-1)

- **Found by:** a tester (a model), on the adoption of django-oscar and Parse Server.
- **Symptom:** 88 of 1,056 requests of django-oscar were mismatches against itself.
- **Cause:** Each further round had the same two cookies, so the digests looked deterministic.
- **Fix:** Before such a difference is blamed, the session's earlier requests are repeated, which draws new values. See [own values](../own-values.md).
- **What remains:** Such a value is checked only for its format, and its first requests can be inconclusive.
- **Cost:** 6 repetitions of one session for each route and field that differs, and up to 24 if the field turns out to be noise.
- **Test:** `adoption/digest_of_own_cookie_mismatches_own_version.py`.
