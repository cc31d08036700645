# Calls without context: choose the request and the recording together

[Two stages](two-stage-replay.md) replaced this.

## The problem

With `pantry` propagating no `baggage` header, 210 of 3,845 requests were false mismatches, although
the run had a control. Each side matched its calls with recordings by their values, and on its own.
Row attribution then guessed the request. A planted second charge consumed the recording of the
customer's next order, so the candidate's next payment ID differed from the control's: 77 of the 210
were that.

The first fix blamed nothing in a session once its sides had used different recordings. It left three
wrong answers:

- Six regressions were a `match`: five omitted messages and one wrong refund. A close call was given
  to one request only, so the true owner had no difference to show. That cause is inferred from the code.
- A call whose own recording was missing got another customer's if they shared a rare identifier.
- A generated value in a call, such as a one-time code, was learned too late for the next request.

## Options

One run each of `tests/accuracy/run.py --services pantry-no-context --seconds 80`, seed 1, development
build, 3,845 requests. Each row after the third includes the ones before it.

| Option | Correct | False mismatches | Regressions as `match` |
|---|---|---|---|
| Blame the candidate unless the attribution was a close call | 90.2% | 210 | 6 |
| Blame nothing in a session whose sides used different recordings (0839f53), two runs | 88.3%, 87.5% | 3, 2 | 6, 6 |
| Rank (request, recording) pairs within the production window; withhold unexplained recordings | 57.3% | 0 | 0 |
| Hold the masked forms of kept numbers; learn nonces by majority | 96.3% | 6 | 0 |
| Count short values only in a request's own messages; excuse a session only if the sides were treated differently | 98.9% | 20 | 0 |
| Prefer the request whose response introduced a value of the call | 97.0% | 0 | 0 |
| **But prefer a request in flight to that** | 100% | 0 | 0 |

[Performance](../docs/performance.md) has the result on a seed that none of this was tuned to.

## What went wrong on the way

- **57.3%.** The policy keeps `id` in the response and tokenizes the same number in the payment's
  description. The recording so had a value that nothing explained, and was withheld. The rule that
  should have learned it as generated used the minimum count, which one coincidence set to 0 for good.
- **Dividing a value's weight among the sessions that hold it** works for long values. Every session
  holds most three-digit numbers, so the true owner's order ID weighed nothing.
- **20 false mismatches**, all in the three busiest sessions. A later request inherits its session's
  values, so two (request, recording) pairs tied, and the length of a random token decided. A
  ten-digit shadow order ID had also been discarded as a Unix time.
- **97.0%.** Sequences run in step, so the control's response had already introduced the candidate's
  order ID, and the next order's recording looked better than the one made in flight.
- A process test found that a request waited only for its predecessor's late calls. It now waits for
  those of every open request of its session, with or without context.

## Under overload

Seed 7 on an overloaded machine once had 5 false mismatches in 5,721, all on calls after the response. With everything pinned to 3
shared cores it had 1, after the [races with background tasks](background-tasks.md) were fixed: a checkout lacked its text
message. The candidate's log had 6 messages that got status 501, and several concurrent logins had an extra one. So a slow late
call was given to a request in flight, whose session the recording contradicted.

Why that request ranked first was not isolated. A wrong guess was that the control's order ID made the call look like another
session's, but only production's messages count there. The fix does not depend on the ranking: an omitted call and an
unanswered one to the same destination, in overlapping call windows, excuse each other. A candidate that really moves a call to
another request is then inconclusive, unless it propagates its context.

## Not built

- **Assign each recording from production's messages alone.** A partition sees only its own requests,
  and the deciding value, such as the provider's customer ID, is often only in the database. The side's
  call has it. Production's messages alone are used for one thing: to notice an omitted call without a
  control, which is then inconclusive.
- **Replay call-making routes serially.** It cannot place a call after the response, and a 30 ms
  checkout would limit a partition to 33 a second. Routes with ambiguous verdicts already become serial.
