# On a slow link, one large capture stopped the shard (LOGBUG-23)

**Found by** an independent tester (a model).

**Symptom.** With 600 KB/s and a capture of 4 MB, 5 of 101 captures were saved after 60 s.

**Cause.** An append had 5 s whatever its size, and was then sent again in full.

**Fix.** While the peer sends keepalives, an append gets additional time at 16 KiB/s, and a fetch up to 5 minutes. A checkpoint gets that
additional time too.

**Tests.** `an_entry_that_takes_long_to_send_is_committed`.
