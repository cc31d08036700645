# A parent's wildcard kept the columns of its child (REDRAFT-1)

**Found by** a tester (a model) of the masking changes, before any release had it.

**Symptom.** With `keep = ["*"]` for a table, the columns that only its `INHERITS` child has were stored in clear.

**Cause.** The fix of PUBLIC-10 applied an ancestor's rules to a child, `*` included.

**Fix.** A child inherits only rules that name the column. With a wildcard, it needs its own section, as in earlier releases.

**Test.** `public/inherited_wildcard_keeps_child_columns.py`.
