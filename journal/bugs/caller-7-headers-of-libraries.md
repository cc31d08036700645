# A client library's own headers were compared (CALLER-7)

- **Found by:** a tester (a model), whose part was the clients.
- **How it showed:** A change to Node's `fetch`, and a patch release of an AWS or a Google SDK, gave 30 of 30 mismatches.
- **Cause:** The list of skipped headers lacked `sec-fetch-mode`, `x-amz-user-agent` and `x-goog-api-client`.
- **Fix:** It has them. Another library's header still needs an `ignore` rule.
- **Test:** `a_header_that_a_client_library_adds_is_not_compared`
- **Cost:** None.
