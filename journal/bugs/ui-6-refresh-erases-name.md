# A reload erased the name beside Revoke (UI-6)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** On a running run's page the name vanished within 10 s, so the audit log had none.

**Cause.** The page reloads itself, and the UI has no script that could keep an input.

**Fix.** Revoke opens a page that shows the acceptance, asks for the name and does not reload.

**Test.** `a_form_on_an_outdated_page_changes_nothing_and_says_so`, in Chromium.

**Cost.** One more click.
