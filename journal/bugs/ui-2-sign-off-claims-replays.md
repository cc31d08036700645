# The sign-off claimed replays that did not happen (UI-2)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** It said that all 843 requests were sent again, where the candidate had never started. It did not show the error.

**Cause.** The sentence had the number of copies. Problems were only in the appendix, and the controller forgot a partition's failure when its run ended.

**Fix.** The page says how many were compared, and gives the ledger's reasons for the rest. It lists the run's problems. The controller stores the last failure of a cancelled run.

**Not fixed.** A controller that takes over between the failure and the end of the run does not have the failure.

**Test.** `the_first_page_of_a_run_with_drops_has_the_figures_of_the_report`, in Chromium, and `the_ui_names_what_fails_and_recovers`.

**Cost.** The controller's format has version 6.
