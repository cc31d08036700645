# A recorder that had copied no call turned cookie rotation off

- **Found by:** an independent tester (a model).
- **How it showed:** With a recorder started by `--listen`, 10 users who logged in became 20 sessions.
- **Cause:** The agent took a tee for a gateway until it had copied a call or had a configured recorder's name.
- **Fix:** The built-in recorder marks its tee as outbound only, in the padding of the shared header.
- **Cost:** None. Envoy and the tower layer still count as gateways until their first call.
- **Test:** `both_roles_read_their_section_and_copy_to_their_agent` in `crates/shadowtee/tests/proxy/main.rs`.
