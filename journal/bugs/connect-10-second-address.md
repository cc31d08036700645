# The recorder never reached a provider's second address

- **Found by:** an independent tester (a model).
- **How it showed:** The first address of a name dropped SYNs, and 0 of 3 calls succeeded.
- **Cause:** One timeout covered attempts that ran one after the other.
- **Fix:** The next address is tried after 250 ms, or after a failure, while earlier attempts go on.
- **Cost:** One task for each connection attempt.
- **Test:** `an_address_that_drops_packets_does_not_hide_the_next` in `crates/proxy/src/upstream.rs`.
