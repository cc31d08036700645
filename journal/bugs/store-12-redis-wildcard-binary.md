# A wildcard kept a pickle or compressed data in a Redis hash

- **Found by:** an independent tester (a model).
- **Symptom:** Under `keep = ["value.*"]`, a name, a password and a card entered the snapshot.
- **Cause:** Binary content was kept if any rule kept it, and the detectors cannot read it.
- **Fix:** Only a rule that names the field keeps binary content.
- **Cost:** Otherwise the key is omitted, as without a rule.
- **Test:** `redis::tests::only_a_rule_that_names_a_field_keeps_its_binary_content` in `crates/masking`.
