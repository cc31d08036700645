# `policy check` ignored inherited rules in two checks (REDRAFT-8)

- **Found by:** a tester (a model), whose part was the fixes of drafts and masking.
- **How it showed:** It reported a broken join and an unreviewed column for a child table whose parent has the rules.
- **Cause:** Those checks used the child's own name.
- **Fix:** They use `Table::find_rule_table`, as masking does.
- **Test:** `tests/cases/public/inherited_rules_fail_policy_check.py`
