# An interrupted `--replace` stopped both proxies

- **Found by:** an independent tester (a model).
- **How it showed:** SIGINT reached the new process while it waited for a lease. Both processes exited with 0, and the
  port was closed.
- **Cause:** The new process did not look at the signal until it had dismissed the old one. Nor did it notice that the
  old one stopped during that wait, so nobody accepted for up to 3 s.
- **Fix:** The wait ends on a signal, without a dismissal, and also when the old process stops accepting.
- **Cost:** A handover takes 20 ms longer, during which the old process serves.
- **Test:** `a_successor_that_is_stopped_before_the_handover_leaves_its_predecessor_serving` in
  `crates/proxy/tests/proxy/lifecycle.rs`.
