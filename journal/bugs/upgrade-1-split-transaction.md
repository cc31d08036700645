# A reader could continue at the wrong record after a failover between releases (UPGRADE-1)

- **Found by:** a review (a model), from the code.
- **Symptom:** By the code: 19d0f66c splits a transaction above 1 MiB, and a reader skips repeated records by their count.
- **Cause:** Nothing compared a repeated record with the one that the reader had returned.
- **Fix:** The reader compares their numbers of changes, and ends the log if they differ. That upgrade loads the follower again anyway.
- **Tests:** `a_repeated_transaction_must_have_the_changes_that_were_returned`.
- **Cost:** At most 128 KiB for each reader.
