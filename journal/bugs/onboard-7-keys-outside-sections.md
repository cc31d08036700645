# A draft stored personal keys of what its sample lacked (ONBOARD-7)

**Found by** a tester (a model), of the operator's tools.

**Symptom.** User names and a postcode were stored as the keys of a JSON column or table that production added later, of a text column that had been empty, and of an unsampled call.

**Cause.** `strict_keys` applied only in sections with `known_keys`, which a draft gave to sampled routes and to tables with JSON.

**Fix.** From masking algorithm 8 on, `strict_keys` applies to every route and table, declared or not. So it also corrects an earlier draft without an edit.

**Rejected.** Drafting `known_keys = []` in `[shared]` and `[table."*"]` would leave earlier drafts open, and rename the unsampled keys of a provider's answers, which its SDK needs.

**Tests.** `adoption/draft_stores_keys_of_added_column.py`, `adoption/draft_stores_keys_of_unsampled_call.py`, `strict_keys_applies_to_a_route_or_table_without_known_keys`.

**Cost.** A new field's name is tokenized until the policy names it. A provider's routes, claims and Redis values still have the rules without `known_keys`.
