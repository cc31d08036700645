# Tracing dropped copies and uncertain order

## Problem

A copy that was dropped before saving left no trace. In the fault test, 11% and 14% of all requests were then
`control_differs`, and without a control they would have been mismatches. Two requests that their hosts'
clocks had reversed had the same effect.

## Options for drops

Only the last was built.

| Option | Why not |
|---|---|
| Time ranges from the drop counters | Some client aborts a request every second, so every session would have a gap, and a run without a control would find nothing. |
| The shed threshold over time | A worker would need the session's rank. It comes from an unkeyed hash, and storing it beside the slot would nearly identify a short session key. |
| A sequence number per session | A session hops between 300 gateways, which do not coordinate. |
| **A gap record per drop, and time ranges only where the session is unknown** | 27 bytes and an index row per drop. A gap is found by the same reads and lookups as a request, so live runs, later runs and failover agree. |

The tee hands dropped sessions to the agent in a queue of its own, because a full ring is one cause of drops.

A gap can arrive after its session's next request was replayed, if the agent is paused. So each append has
the time through which its producer is complete, and a tick that closes past that time marks the range as
*unreported*. The first design made that range taint every session for `idle_timeout`, so any agent restart
of 10 s would have blinded a run for half an hour. It now affects only the requests inside it. By its end the
agent has reported each drop, or has been fenced, and only that is permanent.

The price of soundness remains: after a lost gateway, a run without a control finds no mismatch for
`idle_timeout`, since any new session may have lost its first request. With a control, only the reason of an
inconclusive verdict changes.

## A host without an agent

A fault schedule stopped a gateway and its agent, then started and killed a gateway. The log knew of no running
producer, and a run without a control gave 728 false mismatches. A tee's requests before its first configuration
were marked only from the closed timestamp on, not from its start.

| Option | Outcome |
|---|---|
| The agent is a producer itself, so that its silence is a gap at once | Rejected on paper. A stopped agent looks like a retired host, so each scale-down would blind a run without a control for `idle_timeout`. |
| The tee leaves a marker file | Rejected on paper. Only the agent may write to the socket's directory, and a read-only mount would fail silently. |
| **A restarted agent reports its downtime, unless a gateway outlived it** | Chosen. A reboot is a gap even if no request was missed, and a live run learns of it only when the agent is back. |

## Order

If B follows A in production, B starts after A's timestamp, so B's timestamp is later by at least B's latency.
The saved order (B, A) therefore needs `error(A) + error(B) > latency(B) + distance`. Each record now stores
its error bound, and the worker tests this for requests of one session from different tees. Requests that are
slower than the errors, which is nearly all on a real network, are certain.

Swapping such a pair was not built. The same timestamps arise when the two requests overlapped, so a swap
would also be a guess, and cursors would no longer follow timestamps. The client's round trip would narrow the
test further, but it has no lower bound that the tee knows.
