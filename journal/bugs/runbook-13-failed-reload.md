# A failed reload read production twice a minute (RUNBOOK-13)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** 6 full reads in 150 s, with a `min_interval` of 10 minutes.
- **Cause:** Every failed cut was repeated after a minute, whatever it had read.
- **Fix:** A cut that has read any row is repeated after `min_interval`, whatever its reason was. A new key or policy, or `snapshot create`, ends the wait.
- **Still true:** One attempt can read twice: for the follower, and for the copy that replaces it. A restart of the node forgets the wait.
- **Tests:** `runbook/failed_reload_reads_production_every_minute.py`.
- **Cost:** After a transient failure in the middle of a copy, the next generation is up to 9 minutes later.
