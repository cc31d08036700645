# A destination that an SRV lookup finds was not reported

- **Found by:** an independent tester (a model).
- **How it showed:** A candidate with a new `mongodb+srv://` write matched in 12 of 12 requests, and the gate passed.
- **Cause:** The refusal was left to a connection, which a client never makes after an empty answer.
- **Fix:** An SRV or MX query is a refusal, unless its name without the service labels is a declared host.
- **Cost:** None.
- **Test:** `an_srv_lookup_of_an_undeclared_host_is_a_refusal` in `crates/shadowtee/tests/sandbox/interception.rs`.
