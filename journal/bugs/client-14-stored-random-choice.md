# A stored random choice was a mismatch of production's own version (CLIENT-14)

- **Found by:** a tester (a model), on clients and connectors.
- **Symptom:** A request stored one of two layouts. 10 to 12 of 30 reads were mismatches with a row, and 4 to 8 with Redis.
- **Cause:** The rounds cleared the write as chance, but the candidate's draw stayed in its patch or its keys, and each round of the read had it.
- **Fix:** A row's difference in a field where the control varies, and the candidate was never blamed, is in no patch. For rows without a change log, the session is repeated to [draw again](../own-values.md). The same for Redis was undone, since it [hid a regression](recheck-15-random-redis-value.md). There, [both sides get the control's draw](../own-version.md#one-draw-for-both-sides-client-14).
- **Cost:** For such a session, that of [ADOPT-1](adopt-1-digest-of-own-cookie.md).
- **Test:** `stores/stored_random_choice_fails_own_version.py`, and `stores/random_redis_choice_fails_own_version.py`, which also has two similar regressions.
