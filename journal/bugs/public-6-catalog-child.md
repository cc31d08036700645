# A draft kept personal columns of any table that refers to a catalog (PUBLIC-6)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** Phone, tax and account numbers, door codes, dates and ailments were in the snapshot, and in no decision.

**Cause.** A foreign key to a catalog made a table a catalog, and a catalog kept any date, number or word under an unknown name.

**Fix.** A column needs a name of common words and values too short to be personal, and is then in a decision. See [the rules for evidence](../draft-evidence.md).

**Tests.** `public/draft_keeps_personal_columns_of_catalog_child.py`, `a_draft_stores_no_planted_value_and_keeps_the_plain_ones`.

**Cost.** A catalog's column with an unusual name is masked until somebody keeps it.
