# Swap that was enabled after a process had started went unnoticed

- **Found by:** a review of the code and documents (a model).
- **How it showed:** A tee kept copying and an agent kept running with unlocked memory.
- **Cause:** `can_swap` was called only at the start.
- **Fix:** A tee whose ring is not locked checks at each 50 ms poll, and applies its configuration again when the answer
  changes. An agent or a command that holds unmasked data checks every 100 ms, and exits. A request that waited for its
  cookie while the tee lost its rules was published without being counted; it is now dropped as `no_lease`.
- **Cost:** One read of `/proc/swaps` for each check, only in a process that could not lock its memory.
- **Not fixed:** The ring keeps its earlier contents, as the gateway's own buffers do.
- **Test:** `swap_that_is_enabled_later_stops_a_tee_and_ends_an_agent` in `crates/shadowtee/tests/log/swap.rs`.
