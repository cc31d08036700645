# A second replay was compared with the first (UI-9)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** Of two replays from one run's page, the second was compared with the first, in an empty table.

**Cause.** A run did not store whose range it replays, so the newest run with that range was the baseline.

**Fix.** It stores `range_of`, which the UI prefers. A comparison without a row says that there are no changes.

**Test.** `a_user_follows_a_run_and_replays_its_mismatches`, in Chromium.

**Cost.** None.
