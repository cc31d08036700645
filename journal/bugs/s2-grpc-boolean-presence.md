# A cleared gRPC boolean showed its value (S2)

- **Found by:** a developer (a model), from the code.
- **How it showed:** `has_lupus: true` was stored as `"has_lupus":false`, and `false` as nothing.
- **Cause:** Proto3 omits a false boolean, and masking replaced only the value.
- **Fix:** Version 5 omits such a member. The worker finds it through the descriptors, for `cleared_boolean`.
- **Cost:** None. A field that JSON or a form has only when true still shows its value, since no schema says that it is optional.
- **Rejected by reasoning:** Omitting every cleared boolean from JSON too. One message does not show whether a member is required, so
  a service would refuse the request, and its responses would have a member that production's lack.
- **Test:** `grpc::a_cleared_boolean_is_stored_alike_whether_it_was_true_or_absent` in `crates/masking/tests`
