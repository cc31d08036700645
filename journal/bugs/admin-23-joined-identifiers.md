# Tokenizing a decision left the same identifiers kept elsewhere (ADMIN-23)

- **Found by:** a tester (a model), whose part was the operator's tools.
- **Symptom:** After `[decision.path_id]` was changed, `response.share_id` still stored 12 of 12 UUIDs, and each request was inconclusive.
- **Cause:** A UUID or a number outside a path needs no decision, and only fields with one were merged.
- **Fix:** A decision on identifiers also gets each kept identifier that a name, a value or a foreign key joins with it.
- **Test:** `masking/tokenized_decision_leaves_same_values_kept.py`
- **Cost:** Those decisions are longer.
