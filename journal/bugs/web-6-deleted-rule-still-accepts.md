# A deleted rule kept accepting a difference (WEB-6)

**Found by** an independent tester (a model).

**Symptom.** A run was started with an `accept` rule that has a `kind`. After the rule was deleted from the file, the gate still passed, and nothing could revoke it.

**Cause.** Reports applied the run's stored copy of every `accept` rule, although workers never apply one with a `kind`.

**Fix.** Such a rule counts only while it is in the configuration file.

**Cost.** The file from which `report --check` runs must have the rule.

**Test.** `a_rule_with_a_kind_accepts_no_unlisted_difference_and_ends_with_its_removal`.
