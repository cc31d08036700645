# Calls without context make a session inconclusive

## The problem

With `pantry` propagating no `baggage` header, 210 of 3,845 requests were false mismatches, although
the run had a control. Each side matches its calls with recordings by their values, and on its own.
A planted second charge consumed the recording of the customer's next order, so the candidate's next
payment ID differed from the control's: 77 of the 210 were that. Others were late text messages that
the two sides attributed to different requests, and what followed from both in later requests.

## Options

| Option | Correct | False mismatches | `ambiguous_call` |
|---|---|---|---|
| Blame the candidate unless the attribution was a close call | 90.2% | 210 (5.5%) | 13 |
| **Once the sides have used different recordings, blame nothing in that session** | 88.3% | 3 (0.08%) | 389 |

One run each: `tests/accuracy/run.py --services pantry-no-context --seconds 80`, development build.

The second is the default, because a verdict that blames a correct request is worse than none. It
costs recall: an omitted message and a second charge that finds a recording are now inconclusive,
not mismatches, and so are other regressions later in those sessions. Six requests with a regression
were a `match` under both options, which has not been examined.

Not tried: limiting a call to the recordings made during its own request's production window. That
would keep a second charge from finding one, and should restore most of the recall.
