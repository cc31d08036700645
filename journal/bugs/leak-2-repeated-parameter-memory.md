# A repeated `query` key made the agent allocate gigabytes

- **Found by:** an independent tester (a model).
- **Symptom:** 300 KB of JSON with one long `query` and 10,000 short ones raised the agent's peak memory to 3.8 GiB. The
  saved record was above the size that readers decode, so `scan` and `capture export` failed.
- **Cause:** The masked document was written once for each member of that name. A query string and the `name` of a
  multipart part did the same. The encoder did not check the decoder's limit.
- **Fix:** A GraphQL request that repeats a parameter is dropped as `undecodable`, and a repeated `name` is masked by
  its own text. The encoder refuses what the decoder refuses, and a masked body and a record have limits. Reading the
  other decoders showed the same kind of growth in the items of a GraphQL document, MessagePack and Protocol Buffers as
  JSON, the values of a gRPC `-bin` field, Connect's metadata, the fields of nested gRPC messages and `generalize` of
  `1e308`. Each has a limit now.
- **Cost:** Exchanges past the new limits, which docs/masking.md lists, are dropped and counted.
- **Test:** `limits::a_repeated_parameter_does_not_repeat_its_masked_value` and
  `limits::a_decoder_refuses_more_items_than_it_may_hold` in `crates/masking/tests`;
  `refuses_to_encode_a_payload_that_cannot_be_decoded` in `crates/capture`.
