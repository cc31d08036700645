# A dictionary outlives a lowered `retention_age` (UPKEEP-1, open)

- **Found by:** an independent tester (a model).
- **Symptom:** 60 s after the purge, 20 of 20 kept names were in every log node's checkpoints.
- **Cause:** A dictionary's expiry is fixed when it is trained, at a sixteenth of the retention of that time.
- **Why it is open:** Agents may compress with it until then, so an earlier purge would refuse their captures. Shortening the expiry needs a new command, and
  agents that accept it. Not attempted.
- **Test:** `operations/dictionary_outlives_retention.py`, which is expected to fail.
