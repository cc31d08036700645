# A resumed follower did not notice a newer snapshot

- **Found by:** an independent tester (a model).
- **Symptom:** After a restart of the node, a snapshot from `snapshot create` stayed the newest generation, without a
  change log.
- **Cause:** The timestamp of the follower's last generation was kept only in memory.
- **Fix:** It is taken from the log segment in the follower's state file.
- **Cost:** None.
- **Test:** `divergence::a_resumed_follower_is_superseded_by_a_later_copy`.
