# Socket activation bypassed the check for an open relay

- **Found by:** an independent tester (a model).
- **How it showed:** With a socket unit on all interfaces and a loopback `listen`, a forward recorder without
  `allowed_hosts` started and relayed for anybody.
- **Cause:** The check read the configured address, and the inherited socket was used afterwards.
- **Fix:** The check reads the address of the socket itself.
- **Cost:** Such a recorder no longer starts.
- **Test:** `a_forward_recorder_refuses_an_activated_socket_on_all_interfaces` in
  `crates/shadowtee/tests/proxy/main.rs`.
