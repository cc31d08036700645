# An upgrade ended the change log silently while capturing was disabled (RUNBOOK-15)

- **Found by:** a tester (a model), on the operator's tools.
- **Symptom:** `status` was healthy, the reload began at `apply --enable`, and requests matched until it had ended.
- **Cause:** The former release had not followed a named database of the same server, so its follower could not be resumed. The scheduler neither reported nor
  reloaded while capturing was disabled.
- **Fix:** An ended log is always reported. One that ends before a new process has compared its follower with production is reloaded at once, also while
  capturing is disabled, so `status` is healthy only when the new log exists. Adding the database to the old follower was rejected, since it would not cover a
  new masking algorithm.
- **What failed:** With a new masking algorithm, only the first schema check ends the log. On a loaded machine, `status` was healthy for the 16 s until then.
  So it now also reports a follower of an earlier release until that check has passed.
- **Tests:** `runbook/upgrade_ends_change_log_of_shared_server.py`.
- **Cost:** A node that is started under the kill switch can read production's tables once.
