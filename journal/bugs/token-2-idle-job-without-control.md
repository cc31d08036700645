# Without a control, an idle Redis job fails the gate (TOKEN-2, open)

**Found by** an independent tester (a model).

**Symptom.** A job trimmed a missing key. All 60 requests matched, and the gate failed for an `unowned_write`.

**Cause.** The fix of RELAY-2 made the trim a write, and only a control's equal write excuses it.

**Rejected.** Excusing it without a control, or reverting that fix. A new job that empties a key which only production has would pass
the gate, which is worse than a failure that a waiver removes.

**Test.** `stores/redis_idle_cleanup_fails_own_version.py`, which is expected to fail.
