# Root's `snapshot create` made the store unreadable for the nodes (UPKEEP-7)

- **Found by:** an independent tester (a model).
- **Symptom:** The snapshot node exited, and a run had no verdict.
- **Cause:** The store and its snapshots have the mode 0700.
- **Fix:** Root is refused if the nodes' directories belong to another user, unless a snapshot node cuts the generation.
- **Cost:** None.
- **Test:** `operations/root_snapshot_is_unreadable.py`.
