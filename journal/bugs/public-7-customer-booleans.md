# A draft kept a customer's booleans that were named like a catalog's columns (PUBLIC-7)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** `nut_free` and `smoking` of `PUT /customers/{id}/preferences` were stored, in no decision.

**Cause.** Only the last name was compared with the columns.

**Fix.** The service must send the field, in an object or route that is named after the table. It is then in the decision of that table.

**Tests.** `public/draft_keeps_customer_booleans_named_like_columns.py`.

**Cost.** A request that writes such a boolean has it cleared until somebody keeps it.
