# A response in a coding that the client does not accept matched (RELAY-9)

- **Found by:** an independent tester (a model).
- **How it showed:** The candidate sent gzip despite `Accept-Encoding: identity`. 12 of 12 requests matched.
- **Cause:** The worker decoded each response without regard to its request.
- **Fix:** It marks such a response with a header, which is a difference if only the candidate has it.
- **Cost:** None. A capture lacks production's coding, so a run without a control does not find this.
- **Test:** `connectors/unaccepted_content_coding_matches.py`, and `only_a_candidate_that_adds_an_unaccepted_content_coding_is_a_mismatch`

## Calls

- **How it showed:** Only the candidate sent its call with `Content-Encoding: gzip`, which a provider may refuse. 12 of 12 requests matched.
- **Cause:** The worker decoded the call and discarded its coding.
- **Fix:** It keeps the coding in a header, which is a difference if the candidate adds or changes it. Sending no compression is none,
  and neither is `aws-chunked`, which an SDK uses only where it is accepted.
- **Cost:** A candidate that starts to compress for a provider that accepts it is a mismatch, until the difference is accepted.
- **Still open:** Runs without a control, and the compression of gRPC and Connect messages.
- **Test:** `connectors/compressed_call_matches.py`, and `a_call_with_a_compression_that_the_control_does_not_use_is_a_mismatch`
