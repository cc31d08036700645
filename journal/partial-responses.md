# A call whose response body is not read

## Problem

The scan test's service closed each provider response without reading it. On two cores, 3 of its 7 requests then failed
on both sides. The tee saved a call that its caller abandoned as a timeout, even after the response head, so the replay
gave a reset to a service that had seen a success: inconclusive with a control, and a false mismatch without. We first
changed the test's service to read the body, which only hid it.

The other hosts had their own forms. The tower layer dropped such a call as `aborted` every time, since nothing else polls
the body, so the replay answered 501. Envoy saved a provider's reset in the middle of a body as a timeout.

## Options

| Option | Why not |
|---|---|
| Save the head as a complete response | It invents a success for a real timeout in the body. |
| Let the tee read the rest | It changes what the provider sees, never ends for a stream, and makes the tee do I/O. |
| Save the head alone | A client that decodes one JSON value and closes before the last chunk, or reads a few events of a stream, would stall. |
| Save and mask all bytes that arrived | Under `keep`, 12 digits of a card number pass no detector. Truncated JSON would drop the capture. |
| **Save the head and the complete documents, then stall or reset** | Chosen. |

## Who is blamed

A candidate that reads the body where production did not gets a stall that the real provider would not have caused. The
control does not suffer from it, so the usual rule, which trusts a difference that the control lacks, would blame the
candidate. Excusing every request with a partial recording would hide all regressions of a service that never reads
these bodies. A server cannot see whether its client reads, but it sees whether it stays. So only a client that is still
connected after 20 ms sets the caveat, which lasts for the session. A slow close on a loaded host errs toward inconclusive.

Before, a repeat of such a call was folded as the retry of a failure, so a second text message would have matched. A
partial response now invites a retry only by its status or by a reset.

## The inbound twin

A user who disconnects in the middle of a response still costs the capture, and leaves a gap in the session. Replaying
it would keep the writes, but an event stream always ends this way and would block its session for `request_timeout`,
and identifiers in the unrecorded body could not be learned.
