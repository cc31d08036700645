# `apply` accepted a new key that a running replay lacked (UPKEEP-5)

- **Found by:** an independent tester (a model).
- **Symptom:** After the workers restarted with the new key, the run could not finish.
- **Cause:** The controller refuses a change only for a run whose range is open. It cannot tell a new key from a new policy.
- **Fix:** `apply` checks its key against the fingerprint of each running run that has an end.
- **Cost:** One more call.
- **Test:** `operations/key_change_strands_run.py`.
