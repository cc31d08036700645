# A snapshot node without a route to production, or with an old key, stayed active (STANDBY-1)

- **Found by:** a review (a model), from the code.
- **Symptom:** The change log waited although a standby could have continued it.
- **Cause:** Only silence or a resignation vacated the epoch.
- **Fix:** The active node reports that it is blocked. After 30 s of that, a standby without a problem takes over, unless it was blocked itself in the
  last 10 minutes. A plain resignation was rejected: during an outage of production, the nodes would swap and rebuild their followers continually.
- **Tests:** `a_standby_relieves_a_blocked_node_unless_it_was_blocked_itself`, `runbook/node_with_old_key_stays_active.py`.
- **Cost:** An outage of production of over a minute causes a failover, and another every 10 minutes.
