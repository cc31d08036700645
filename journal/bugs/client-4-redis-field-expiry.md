# A session's own `HEXPIRE` was lost or fired early (CLIENT-4)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** Production's own version had 2 mismatches and 8 inconclusive verdicts in 36 requests. `XACK` of a session's own entry was inconclusive too.
- **Cause:** An `Entry` had neither expiry times of fields nor pending stream entries, so only the copy that had executed the write had them.
- **Fix:** It has both in memory, and the snapshot's format is unchanged. The server's `HDEL` of an expired field is no write, and a hash is written again
  when the clock has passed one of its times in either direction.
- **Test:** `tests/cases/stores/redis_field_expiry_mismatches_own_version.py`, `redis_pending_entry_follows_session.py`
- **Cost:** One more round trip for each written hash once any field has had an expiry, and one for each group of a written stream.
