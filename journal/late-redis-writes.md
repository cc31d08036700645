# When a late Redis write becomes visible

A version of a key had the state at the end of its call window, dated at the response. A candidate that moved a write 2 s behind its response therefore
matched 24 of 24 (CLIENT-3). Redis has no change log, so only the sandboxes show when a write happens.

## Options

Only the last one was built. The others were rejected on paper.

1. **Date each version at its write.** A request that overlaps the delay then builds on the old value, and its version replaces the late one. Two late
   `APPEND`s of one session would lose the first, on both sides.
2. **Always hide pending writes.** The delay of a poller's write is its phase, which differs between production, the control and the candidate. An unchanged
   service would get mismatches.
3. **Keep the final state as the default, and hide writes from a request that has only read the key.**

| Pending when the request begins | The write is hidden |
|---|---|
| Only the candidate's, and the control wrote before any timer | Unless the control then moves further from production |
| Only the candidate's, and the control wrote late too | The same, if the candidate's delay is that of the first single timer that was pending at its response |
| The control's | Only if the control then comes closer to production. Production's job may have been slower still, so all late writes are also tried as pending |

An unchanged service that reproduces production needs no further execution.

## What remains

- A request that reads and writes the key sees the late write.
- If both sides write late, a longer delay through a recurring timer, such as an event loop's, is not noticed.
