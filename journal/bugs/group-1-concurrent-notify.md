# Concurrent `NOTIFY` statements failed the gate for production's own version (GROUP-1)

- **Found by:** an independent reviewer (a model).
- **Symptom:** 600 requests matched, and the gate reported notifications outside any request.
- **Cause:** The fix of [DATABASE-6](database-6-notifications.md) expected a notification in the same read as its line of the server's log.
  Otherwise it reported one without a payload, and discarded or repeated the real one.
- **Fix:** The listener remembers which backend uses the statement on which channel, and reports each such notification when it arrives.
- **Not covered:** By the code, a backend that also calls `pg_notify` on that channel has a call reported twice if it commits during a read.
- **Cost:** One more round trip for each read, once the service has executed a `NOTIFY`.
- **Test:** `database/concurrent_notify_fails_own_version.py`.
