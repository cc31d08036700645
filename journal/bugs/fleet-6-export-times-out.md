# An export of verdicts failed on a slow leader (FLEET-6)

**Found by** the [fleet benchmark](../where-time-goes-fleet.md).

**Symptom.** `report --format jsonl` timed out on a leader with 42% steal time.

**Cause.** A read's timeout follows the duration of earlier reads, and the first had 10 s.

**Fix.** Each read of an export has 2 minutes, which is that timeout's limit.

**Test.** `operations/verdict_export_fails_on_slow_log.py`.

**Cost.** An export whose shard goes down fails after 2 minutes instead of 10 s.
