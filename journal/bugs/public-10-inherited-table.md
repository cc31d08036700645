# A parent's rules did not reach a table with `INHERITS` (PUBLIC-10)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** Its IDs were tokenized, so lookups failed, and a column that the parent redacts had reversible tokens.

**Cause.** Only declarative partitions had the rules of their root.

**Fix.** A column has the rules of the nearest ancestor that names it, unless its table's own section does.

**Tests.** `public/inherited_table_ignores_parent_rules.py`.

**Cost.** Masking algorithm version 7.
