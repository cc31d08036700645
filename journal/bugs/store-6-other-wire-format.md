# A message in another wire format matched (STORE-6)

**Found by** an independent tester (a model).

**Symptom.** A field changed from `int64` to `double`, a value from JSON to MessagePack, and a JSON key's members changed their order:
12 matches, and the gate passed.

**Cause.** Each side's bytes were decoded by their own format, and only the trees were compared.

**Fix.** A tree that is not JSON has the member `(format)`. A fixed-size field of Protocol Buffers has its wire type in its key, as in
gRPC. Keys, and the members of a Redis set, are not decoded, because their bytes are their identity.

**Still true.** A sorted set's members are decoded, so that rules can name the fields of a scheduled job. An HTTP body in Protocol Buffers
without descriptors has no wire types, because its keys are selectors of released policies.

**Cost.** A rule cannot name a field inside a key.

**Test.** `the_same_tree_in_another_wire_format_is_a_mismatch`.
