# The order of a two-way stream

Both ends of a replay sent all messages at once, so a candidate that deadlocked in every conversation matched 24 of 24 (CLIENT-6).

## Options

Only the last one was built. The others were rejected on paper.

1. **Send one message at a time, and compare the sides' counts of answers.** It needs no capture, but without an expected count each message must wait out the
   timeout, and a server that batches by time no longer reproduces production.
2. **Block until production's answers have arrived.** A control with fewer messages then hangs until `request_timeout`, and is restarted.
3. **Record the turns, wait at each for 1 s of virtual time, then mark the stream and send the rest.** The mark counts only if the control lacks it.

The tee's frames are already in order, so the agent derives the turns. The tee only adds an empty frame at the end of a request that follows the response's head.
They are stored as a pseudo-header, as `:body-pause` is, so no format has changed.

A recording shows order, not cause. A client that has sent five messages before the second answer did not have to, so the provider's message N never waits for
more than N of the service's, nor for the end of its request.

An idle service may be waiting for a message that the worker has not written yet. The next timer is often the call's deadline, so the idle check also waits until
the connection has been quiet for two polls.

One limit of 1 s for both sides was wrong: answers after 1.05 s instead of 0.95 s gave 10 mismatches of 10 (RECHECK-11). An inbound turn now waits for 3 s, and the
control is marked after 1 s.

## What remains

A server that starts to buffer its answers differs even if production's client never waited for them. Captures of earlier releases have no turns, and only the first 64 are recorded.
