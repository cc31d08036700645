# A new check on a column without a rule stopped all generations (ONBOARD-11)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** After production had added `status text CHECK (status IN (...))`, the log ended and every load failed. A new foreign key to a kept key did the same (ONBOARD-5).
- **Cause:** The column is tokenized, and its token violates the constraint. Only a new policy helped, which ends the live run.
- **Fix:** Once the store has a snapshot with a policy, a check or foreign key that a masked row violates gets a placeholder, if one of its columns has no rule. The follower continues, and the store records the name for later
  loads. A write to that table fails the gate as `unenforced_constraint`. A first load still fails, since the operator can then correct the policy.
- **Rejected:** Keeping the column, since a label or a reference can be personal. A placeholder for every new constraint on such a column, since most, as `>= 0`, hold for tokens and would fail the gate for nothing.
- **Tests:** `runbook/added_table_with_check_ends_all_generations.py`, `a_new_constraint_that_a_column_without_a_rule_violates_is_not_enforced`.
- **Cost:** One more dump for each such constraint. Without a follower, one failed copy.
