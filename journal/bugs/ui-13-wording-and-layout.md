# Faults of wording and layout (UI-13)

**Found by** a tester (a model), on the web UI and the sign-off report.

**Symptom.** The sign-off had "to of POST /v1/messages", no required share beside a lack of coverage, `--version ***` for both sides, and broken words in its printed table of acceptances. The audit log was cut off on a phone. Accept in a signed-out tab did not say that it had failed.

**Cause.** Each had its own. `v1` counted as a possible secret, since it is neither a number nor a word.

**Fix.** Masked inputs are listed by route, and coverage has its requirement. A `v` with up to five digits is public, as those digits alone are. Each acceptance is a sentence above its example. A phone stacks the audit log's cells. The sign-in page says that nothing was changed, and returns to the run.

**Test.** `a_version_is_not_encrypted_unless_it_has_many_digits`, the tests of `report/sign_off.rs`, and those of `crates/shadowtee/tests/web` in Chromium.

**Cost.** None.
