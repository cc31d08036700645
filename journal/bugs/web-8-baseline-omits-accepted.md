# A baseline had no row for an accepted difference (WEB-8)

**Found by** an independent tester (a model), in a browser.

**Symptom.** A difference that was accepted had no row when the replay lacked it, or when both runs had it.

**Cause.** The comparison listed only what failed the gate of either run.

**Fix.** It lists every difference, refusal and uncompared effect of either run.

**Test.** `a_baseline_lists_accepted_differences_and_takes_no_wrong_status_for_a_fix`.
