# The UI misnamed an outage, and lost a form silently (WEB-11)

**Found by** an independent tester (a model), in a browser.

**Symptom.** With one shard's leader paused, a page said that the log had no quorum. A form that was submitted during an outage ended on a
405 page, which did not say that nothing was accepted.

**Cause.** The message guessed the cause. The error page reloaded itself, which requested the form's address with GET.

**Fix.** The page says which shard's leader does not answer. The error page of a form does not reload, and says whether the change may have been made.

**Test.** `the_error_page_of_a_form_states_the_outcome_and_does_not_reload`.
