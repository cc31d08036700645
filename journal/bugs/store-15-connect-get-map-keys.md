# The map keys of a Connect call over GET were stored

- **Found by:** an independent tester (a model).
- **Symptom:** The same message had tokenized keys in a POST.
- **Cause:** The parameter `message` was masked as JSON without its schema.
- **Fix:** It is decoded with the method's request type.
- **Cost:** A malformed JSON message drops the capture, as in a POST.
- **Test:** `grpc::the_map_keys_of_a_message_in_a_query_string_are_tokenized` in `crates/masking/tests`.
