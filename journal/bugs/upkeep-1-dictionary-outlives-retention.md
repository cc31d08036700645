# A dictionary outlived a lowered `retention_age` (UPKEEP-1)

- **Found by:** an independent tester (a model).
- **Symptom:** 60 s after the purge, 20 of 20 kept names were in every log node's checkpoints.
- **Cause:** A dictionary's expiry was fixed when it was trained, at a sixteenth of the retention of that time.
- **Fix:** Shard 0 lowers an expiry that is more than two lifetimes away, on every shard, and agents follow it. A shard keeps the expiry at or after its
  last record that uses the dictionary, and refuses later ones. Shard 0 purges the dictionary only after every shard has confirmed its expiry.
- **Cost:** An agent that cannot reach shard 0 in that period loses captures as `log_unavailable`, and one of an earlier build can until its next append.
  Shard 0 purges no dictionary while an earlier build leads another shard. No stored format changes.
- **Test:** `a_lowered_dictionary_expiry_covers_every_saved_record`, `operations/dictionary_outlives_retention.py`.
