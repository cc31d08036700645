# Expired and drained captures stayed in the open segment (LOGBUG-15, OPERATE-19)

**Found by** two independent testers (models).

**Symptom.** On an idle log, a kept value was on disk 1,000 s after its purge. A drained node kept all 500 captures.

**Cause.** Only sealed segments were deleted, and a segment was sealed only at 64 MiB.

**Fix.** A segment is also sealed after one step of retention, and when a purge reaches it. A removed replica deletes every entry that it
has applied, and moves the rest to a new segment.

**Cost.** At least one segment and one checkpoint an hour.

**Tests.** `a_purge_reaches_the_open_segment`, `a_removed_replica_deletes_its_open_segment_and_can_be_added_again`.
