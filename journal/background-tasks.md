# A request and its session's background tasks

[Two stages](two-stage-replay.md) replaced this.

## The problem

A replay skips think time. The worker waited for a late call only 100 ms longer than production had, and then 10 to 100 ms
for the task to store the answer. A process test flaked under load for that reason. Two deterministic cases showed wrong
verdicts, both in a replay at full speed of a session with 1 s of think time:

| Candidate | Before | Now |
|---|---|---|
| Stores the answer to its late call 0.4 s later than the control | 1 false mismatch | `match` |
| Commits a late write 0.4 s later, and makes no call | 3 false mismatches in the 3 requests that follow | `match` |

A live run hides both, because it receives requests at roughly the recorded pace.

## Options

| Option | Result |
|---|---|
| Always reproduce think time | Rejected without building. A run that is behind could never catch up. |
| Excuse every difference of a request that follows a late call | Rejected. In the example that is `GET /orders/{id}`, where a planted regression shows. |
| Send a differing request again, later | Rejected. No request is retried on the same overlay. |
| Excuse every request that was sent before an earlier one's late commit | Rejected. A service that writes an audit row 2 s after each request would never get a mismatch. |
| Wait briefly, excuse only what got less time than production or overlapped the sides' commits, and settle that by a paced serial replay | Chosen. |

Think time up to 100 ms is always reproduced after a late call, so that a client that does not pause needs no serial
replay. Longer think time is paid only on a route that has had a difference without it.

Waiting the whole `call_window` for a call is right for a slow task and ruinous for an omitted call: 32 slots and 5 s allow 6
requests a second. So the first omission on a route brings the short deadline back for that route.

## What went wrong on the way

The serial replay first paced only the compared request, relative to the session's previous write. With a second write in
between, that one overtook the task instead, and 2 of 3 verdicts stayed inconclusive. It now paces every request of the
`call_window` before a compared one.

A raced write first excused the rest of its session. Short checks were perfect with that. A full one (seed 53, 23,208 `pantry`
requests) had 209 `replay_race` verdicts and a lowest recall of 75%. Hot sessions had been marked once, so each of their
regressions needed a serial replay of over a thousand requests: batches of 27 and 77 were settled, and the one of 209 timed out.
Three changes followed, and were measured only together:

- A raced write explains the next 16 requests.
- A route that has had a mismatch gets the full think time after a late call, so its next regression is not excused.
- A counter's own increment is never a race. The planted wrong counter had matched concurrent values by chance.

On seed 67, at full size, no verdict was then `replay_race`, and one serial replay settled 2. The misses of `pantry` were 3
`control_differs` in 23,373: the logouts of the three hot sessions, in `logins.token_hash`. The session has probably forgotten
that mapping after 2,400 requests. The test that had flaked passed 12 of 12 times, four at a time on two shared cores.

## Late commits without a call

The promise check's service was changed to insert a history row 15 ms after its response
(`experiments/promise-check/late-writes.patch`). There were three causes of false mismatches:

- The row's only key is a serial, so it went to whichever request was in flight, or to none.
- The session did not wait, because only a late call made it wait.
- Two such rows could commit in the other order without a difference in either write. A read showed it much later.

An identifier in any column now ties a row to an answered request. Each route's mean delay is learned at attribution and
copied to serial replays, and the session waits for it. A session whose commits to the same tables still overlapped is
`replay_race` for good, since the order of rows lasts. These three were measured only together.

Each row is one run of about 4,119 requests against an unchanged candidate, with development builds on a loaded machine.
The inconclusive counts vary with the load, and most are reads that raced a commit in production itself.

| Version | False mismatches with a control | Inconclusive | False mismatches without one |
|---|---|---|---|
| Before | 60 | 256 | 362 |
| Every request waits | 0 | 408 | 404 |
| A read does not wait if production sent it within the mean delay | 0, 0 | 238, 181 | 236, 175 |
| Without a control, a read within the wait time is excused | 0 | 224 | 0 |
| Only rows without a key are uncertain before their route is learned (chosen) | 0 | 146 | 0 |

Making every request wait was a wrong guess. The sides then saw a row that production's read had not seen, and the live
run's mismatches of `GET /history` fell from 395 to 311. They were 426 with the chosen version. The last row came from two unit tests,
in which a row with the request's key had become ambiguous. `pantry` (seed 67, 11,645 requests) has full recall and no false mismatch.

Commits that are over 500 ms late neither delay nor mark a session, for the reason that rejected the fourth option above.
Confirming mismatches by route and field, as for live tables, was rejected without building: one real regression in that
field would confirm the false ones.

## Where the verdict is decided

The worker used to replace a finished mismatch with `sandbox_failed` or `stale_state`, and discard its differences. Races were
reported as sandbox failures. All of these are now caveats that the comparator applies, so the differences stay in the
verdict as unattributed.

## A read that precedes both sides' commits

A task's interval began at the first commit, so a read that ended before it got no caveat. Both sides then differed from
production alike, which gave `control_differs` and no serial replay. The test of late writes failed that way once under load.
The first guess at a deterministic case, with both sides 0.4 s late, passed without a fix, because a mean delay under 500 ms
is covered from the response on. With 0.6 s it fails.

Starting the interval at the response would also excuse real regressions during a slow task. So `overtaken_task` only
changes the reason of a verdict that is already inconclusive, which sends it to the serial replay.
