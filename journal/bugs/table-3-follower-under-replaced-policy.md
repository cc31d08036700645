# A snapshot node without a controller followed under a replaced policy (TABLE-3)

- **Found by:** an independent tester (a model), from the code.
- **Symptom:** A node that could not reach the controller kept storing rows with the masking that had been withdrawn.
- **Cause:** It stopped only when it saw another fingerprint.
- **Fix:** The follower has a lease of 5 s, which the controller or else a shard renews by confirming the fingerprint.
  Without it the stream is closed, and continues from the slot later. A first version asked only the controller, whose
  outage then stalled the change log.
- **Cost:** Two more requests to the controller each second. Rows of up to 5 s after a replacement can still be stored.
- **Test:** `divergence::a_follower_stores_changes_only_while_the_cluster_confirms_its_policy`,
  `database/follower_stalls_without_controller.py`.
