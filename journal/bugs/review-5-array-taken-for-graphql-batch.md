# A large JSON array was dropped as a GraphQL batch (REVIEW-5)

- **Found by:** an independent reviewer (a model).
- **Symptom:** An array of 60,000 objects with the value `"jquery"` was dropped as `masking_limit`.
- **Cause:** Any `uery"` in the text started the GraphQL reader, which limits the number of members.
- **Fix:** The reader starts only for a key `query` or `persistedQuery`.
- **Cost:** Such a key at any depth still counts.
- **Test:** `bodies::a_large_array_without_a_query_key_is_no_graphql_batch` in `crates/masking/tests`.
