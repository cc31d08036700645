# The follower stayed on the former primary after a switchover (SOURCE-3)

- **Found by:** an independent tester (a model).
- **Symptom:** New generations lacked the new primary's writes, and 12 of 12 regressed requests matched.
- **Cause:** The system identifier and timeline were compared only when the stream was opened.
- **Fix:** Each schema check, which every generation includes, compares them on a new replication connection.
- **Not covered:** The comparison is skipped if that connection is refused. Until the next check, the log lacks the new primary's commits.
- **Cost:** One short replication connection for each check. The promotion of a followed standby now reloads the follower.
- **Test:** `standby_sources::the_follower_reloads_after_a_switchover_that_leaves_the_former_primary_running`, and
  `database/follower_stays_on_former_primary.py`
