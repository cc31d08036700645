# A reformatted GraphQL document was a mismatch (GRAPHQL-1)

- **Found by:** a tester (a model), whose part was regressions.
- **How it showed:** A candidate that only indented the document of a call mismatched in 12 of 12 requests.
- **Cause:** The document was compared as text, in which separators count.
- **Fix:** If both values of a call's `query` parse as documents, their tokens are compared. White space inside a string, and comments, still count. A body of the type `application/graphql` is still text.
- **Test:** `only_the_tokens_of_a_graphql_document_are_compared`
- **Cost:** Two parses for each call whose `query` differs.
