# A kept `hstore` ignored the rules of its fields (REDRAFT-5)

**Found by** a tester (a model) of the masking changes.

**Symptom.** Fields that the policy redacts or tokenizes were stored in clear, because it keeps their column.

**Cause.** A kept column of any unusual type was copied as text, before its type was looked at.

**Fix.** From masking algorithm 7 on, an `hstore` is masked field by field unless the whole column is redacted or generalized.

**Test.** `public/kept_hstore_ignores_field_rules.py`.
