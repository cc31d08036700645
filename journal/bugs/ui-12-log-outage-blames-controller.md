# A log outage was reported as the controller's (UI-12)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** Starting a replay with two log nodes paused said "the controller is unavailable".

**Cause.** The controller answers `unavailable` while a shard has no leader, and its client had one error for that and for no answer.

**Fix.** After such a failure of a run's start, change or report, the client asks for the status, and names the shard and its nodes. The command line gets that too.

**Test.** `the_ui_names_what_fails_and_recovers`, in Chromium.

**Cost.** With the controller down, those commands fail up to 5 s later.
