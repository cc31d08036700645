# A kept GraphQL document stored names and positions

- **Found by:** an independent tester (a model).
- **Symptom:** Under `keep = ["request.query"]`, `name: {first: "..."}`, `giftFor` and `start` with coordinates stayed
  in clear, and `policy check` said nothing.
- **Cause:** A literal was kept for its argument's name alone, and such a literal was not reported to the checker.
- **Fix:** A string or number must also fit the name, by the test that drafts use. A person's ID needs a digit. Kept
  literals are listed for `policy check`.
- **Cost:** Other literals need a rule of their own.
- **Test:** `codecs::a_kept_graphql_document_keeps_only_the_literals_of_safe_arguments` in `crates/masking/tests`.
