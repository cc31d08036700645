# The UI did not offer the control as a candidate (UI-4)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** The replay of a run with the control v1 offered only v2 and v2-fixed.

**Cause.** The form listed the candidates of stored runs, and a request could name only a run.

**Fix.** It also lists their controls, and a request says which side of the run to use.

**Test.** `a_user_follows_a_run_and_replays_its_mismatches`, in Chromium.

**Cost.** None.
