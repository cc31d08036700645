# The follower kept a policy that `apply` had replaced

- **Found by:** an independent tester (a model).
- **Symptom:** After a rollback of the policy, or a fix while capturing was disabled, new rows were stored in clear for
  up to 24 hours.
- **Cause:** The node compared fingerprints only when it cut a generation, and neither case causes a cut.
- **Fix:** It compares them at each poll of the controller, and deletes the follower on a change. A load or copy that is
  under way is cancelled too, also in `snapshot create`.
- **Cost:** One more request to the controller every 500 ms during a cut. The node follows under the old policy until
  its next poll succeeds.
- **Test:** `generations::a_replaced_policy_ends_the_follower_while_capturing_is_disabled`.
