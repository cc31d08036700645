# The kill switch activated a restored controller's withdrawn policy (UPKEEP-2)

- **Found by:** an independent tester (a model).
- **Symptom:** After a restore, `apply --disable` and `apply --enable`, 20 of 20 captures had a name in clear that only the backup's policy kept.
- **Cause:** Every change raised the settings version, and a version above the log's activated its fingerprint.
- **Fix:** The controller records the version that activated its fingerprint. It activates nothing while a shard has another fingerprint from
  that version or a later one, until a plain `apply`.
- **Cost:** One optional field in the controller's state.
- **Test:** `the_kill_switch_does_not_raise_the_version_of_the_fingerprint`, `operations/kill_switch_activates_withdrawn_policy.py`.
