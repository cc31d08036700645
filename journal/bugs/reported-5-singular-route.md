# A draft tokenized the ID in `/product/7` (REPORTED-5)

**Found by** a public report.

**Symptom.** The key of `product` was kept, so no lookup succeeded.

**Cause.** Only a plural noun made the next number an ID.

**Fix.** So does the name of a table.

**Tests.** `a_draft_keeps_a_key_after_the_singular_name_of_its_table`.

**Cost.** None.
