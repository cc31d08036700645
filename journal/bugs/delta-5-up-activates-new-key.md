# `up` activated a new key that a running replay lacked (DELTA-5)

- **Found by:** an independent reviewer (a model).
- **Symptom:** `up` became ready, and the replay did not finish.
- **Cause:** Only `apply` had the check of [UPKEEP-5](upkeep-5-key-change-under-run.md).
- **Fix:** Both commands build their change with one function.
- **Cost:** As under a live run, `up` with a refused key names the run, and exits after 90 s unless the run is cancelled and the key applied.
- **Test:** `operations/up_with_new_key_strands_run.py`.
