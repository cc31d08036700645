# The first page of the sign-off had other shares than the report (UI-1)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** With 120 dropped requests, the first page had 76.65% and 7.99%, and its appendix 90.55% and 9.45%.

**Cause.** It divided by the copied requests, and every other format by the compared ones.

**Fix.** Its tiles are shares of the compared requests, and say so. The others are the first item of "What was not tested".

**Test.** `the_first_page_of_a_run_with_drops_has_the_figures_of_the_report`, in Chromium.

**Cost.** None.
