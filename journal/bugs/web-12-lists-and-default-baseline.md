# Lists mixed two groups, and the default baseline could be empty (WEB-12)

**Found by** an independent tester (a model), in a browser.

**Symptom.** Two differences of one field, with 355 and 1 requests, both listed 357. After a run was cancelled before its first verdict, the next one showed known regressions as `new`.

**Cause.** "List all" selected only the field and kind. The default baseline was the newest earlier run on the range, whatever its verdicts.

**Fix.** The link also names the group's dispositions, causes and change of status. The default baseline needs a conclusive verdict, and a cancelled run is the last choice.

**Test.** `the_list_of_a_group_has_no_other_group_of_its_field`, and `check_default_baseline` in `crates/shadowtee/tests/web/outages.rs`.
