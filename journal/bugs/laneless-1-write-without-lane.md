# A lane's mismatch lacked a write that no lane had executed (LANELESS-1)

- **Found by:** the promise check.
- **How it showed:** With `lanes_follower_and_primary.json`, 82 reads had production's value in place of the session's own, which breaks P4.
  In the session that was examined, the write came while the change log was down. The verdicts were right.
- **Cause:** Only a lane produces patches, and a mismatch that the concurrent replay had shown too was reported with the lane's values.
- **Fix:** After such a write, that mismatch also gets a session replay, whose values are reported. **Partly open:** the lane's are still
  reported if the session replay does not show the mismatch.
- **Cost:** A session replay for each later mismatch of such a session.
- **Test:** `tests/cases/replay/lane_lacks_write_without_lane.py`
- **Second fix:** The same holds after an equal write that may have outdated a patch (FINAL-1, found by an independent tester (a model),
  `tests/cases/replay/outdated_patch_in_mismatch.py`).
- **On the branch engine:** `outdated_patch_in_mismatch.py` timed out for two reasons. A request waits `max_lag` for a stalled change log, 10 minutes by default. After that wait, each request still
  waited 10 s for each server at each check, and the first verdict took 62 s with a `max_lag` of 20 s. `wait_for_states` now waits again only once the log has advanced.
