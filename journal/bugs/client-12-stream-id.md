# The ID of a stream entry was a mismatch of production's own version (CLIENT-12)

- **Found by:** a tester (a model), on clients and connectors.
- **Symptom:** After `XADD key *`, 8 to 10 of 30 reads had IDs that differed by 1 ms.
- **Cause:** Valkey's clock is up to a millisecond off the sandbox's. The ID is a time that the session keeps, and a later request had no tolerance for it.
- **Fix:** A session that has written a stream tolerates 2 ms, as it does a [remembered time](timers-7-remembered-time.md).
- **Cost:** In such a session, a time that is wrong by one unit of its last digit matches.
- **Test:** `stores/redis_stream_id_fails_own_version.py`.
