# A wrong number beside a random ID in a binary value matched (STORE-5)

**Found by** an independent tester (a model).

**Symptom.** A candidate wrote quantity + 1 beside a UUID, in Avro, a pickle and compressed JSON: 30 matches, and the gate passed.

**Cause.** Bytes in an unknown encoding were one text. The random term included its neighbors, or was the whole value, and noise accepted it.

**Fix.** Compressed values are decompressed, and pickles are decoded. In other bytes, only a UUID or a string that follows its length
is a field that can be noise. The rest must be equal, so random bytes there are `nondeterministic`.

**Rejected.** `serde-pickle` refuses an unknown class, or replaces it with `None`. Making every varying
binary value inconclusive would leave Django's cache and most Avro events without verdicts.

**Cost.** An unknown encoding with a binary random value, or with another compression, is inconclusive where it matched before.

**Tests.** `a_random_identifier_in_a_binary_value_hides_no_wrong_number_beside_it`, `random_bytes_in_an_unknown_encoding_are_no_match`.
