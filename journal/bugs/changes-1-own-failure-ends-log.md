# A failure of the snapshot node's own PostgreSQL or disk ended the change log (CHANGES-1)

- **Found by:** a developer (a model), in a review of every error that could end a change log.
- **Symptom:** A killed backend of the follower, a full disk or a failed stop dropped the slot. A kill of the whole node lost nothing.
- **Cause:** Each counted as a divergence, or dropped the writer, and the uploader seals a segment without one.
- **Fix:** The node abandons the log unsealed, resigns its epoch, and takes over from itself ([the design](../change-log-end.md)).
- **Tests:** `the_log_continues_after_the_server_of_the_follower_is_killed`, `runbook/full_snapshot_disk_ends_change_log.py`.
- **Cost:** The followers of all servers are rebuilt from the newest generation, and workers wait for that.
