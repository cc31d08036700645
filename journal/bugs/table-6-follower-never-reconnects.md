# A follower that could never reconnect prevented every generation (TABLE-6)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** After the role lost `REPLICATION`, each cut failed and the slot stayed.
- **Cause:** Every error of the stream counted as an outage.
- **Fix:** If the stream fails for 30 s without progress while production accepts other connections, the follower diverges.
- **Cost:** An exhausted `max_wal_senders` ends the log after 30 s too.
- **Test:** `divergence::a_follower_that_production_keeps_refusing_diverges`.
