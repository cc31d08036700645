# The kill switch left no gap

- **Found by:** an independent tester (a model).
- **How it showed:** Sessions whose second write was skipped gave production's own version 10 mismatches of 10, in a run
  without a control.
- **Cause:** A skipped request was only counted as ineligible.
- **Fix:** It also counts as a drop in an unknown session, which marks the time as an untraced gap.
- **Rejected:** A gap for each session would keep the agent appending to the log while the switch is on.
- **Cost:** A run without a control finds no mismatch in sessions that may span that time.
- **Test:** `route_filters_and_the_kill_switch_change_without_a_restart` in `crates/tee/tests/admission.rs`.
