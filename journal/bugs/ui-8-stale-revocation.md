# An outdated page revoked somebody else's acceptance (UI-8)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** A revoked and accepted again. B's older page then removed A's new acceptance without a message.

**Cause.** A revocation named only the difference.

**Fix.** It also names the time of the acceptance, and the controller's state machine refuses another. A check in the UI alone would leave the time between its read and its command.

**Test.** `a_form_on_an_outdated_page_changes_nothing_and_says_so`, in Chromium, and `a_revocation_that_names_an_earlier_acceptance_is_refused`.

**Cost.** The controller's format has version 6.
