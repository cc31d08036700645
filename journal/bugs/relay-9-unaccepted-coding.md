# A response in a coding that the client does not accept matched (RELAY-9)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate sent gzip despite `Accept-Encoding: identity`. 12 of 12 requests matched.
- **Cause:** The worker decoded each response without regard to its request.
- **Fix:** It marks such a response with a header, which is a difference if only the candidate has it.
- **Cost:** None. A capture lacks production's coding, so a run without a control does not find this. The coding of a call is not compared.
- **Test:** `connectors/unaccepted_content_coding_matches.py`, and `only_a_candidate_that_adds_an_unaccepted_content_coding_is_a_mismatch`
