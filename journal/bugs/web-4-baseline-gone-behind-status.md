# A baseline called a difference gone behind a wrong status (WEB-4)

**Found by** an independent tester (a model), in a browser.

**Symptom.** A run with the baseline's wrong total and another status showed that total as `gone`.

**Cause.** A request with another status counted as coverage of its route, although its response is about something else.

**Fix.** A difference is `gone` only if its route also has no more wrong statuses than in the baseline. Otherwise it is "not seen, with less coverage".

**Test.** `a_baseline_lists_accepted_differences_and_takes_no_wrong_status_for_a_fix`.
