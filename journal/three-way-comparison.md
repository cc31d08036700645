# Telling regressions from noise

**Problem.** A replay never equals production byte for byte: identifiers and times are generated,
production's side is masked, and the snapshot is stale. A report with false differences is ignored,
and a rule that hides too much misses a second charge.

## Options

| Option | Result |
|---|---|
| Ignore a field whose difference rate is close to the control's | Rejected without building. Diffy's floor of 0.03% is 120 requests a second at 400,000. |
| Noise is any field where the control differs in this request | Rejected. A stale price would hide a wrong total and count as a match. |
| Noise needs both the control's difference and a generated shape; anything else is inconclusive | Chosen. |

The unit is a term, not a field. `Due 12:30, pay 9.50` has a generated time and an amount, and a
wrong amount is still a mismatch. A generated time of the candidate must be within a minute of the
control's, which is what finds the planted time zone bug; "both are timestamps" would not.

## Identifiers

Cart 7, menu item 7 and quantity 7 all occur in the first seconds of the example, so an integer is
rewritten only after a word that names its entity. Names alone miss `author_id` for users, so the
rewriter also counts, for each name, how often its value is an identifier of the session. Both sides
are rewritten in one call: with two calls, the counts could change in between and send the candidate
and the control different requests.

Counting alone failed in small runs. The token of customer 1 was 9, that session created cart 9, and after
three requests with no other session to supply misses, `x-customer-id` became an alias of carts: both sides
got 422, in 4 of 35 runs of one test. A value that was in the request that generated an equal serial is
older than that serial, so it now never counts for its name. Marking the whole mapping was the first
idea. It would lose `/orders/7` whenever `/carts/7/checkout` creates order 7, so the mark is per name.

The rewriter scans bytes and decodes nothing. One scanner then covers paths, cookies, JSON, forms, XML
and multipart, and changes no formatting.

## What the accuracy check and the demo found

| Failure | Count | Fix |
|---|---|---|
| Cart 111 and order 1111 were not mapped, because those are also the redacted forms of a CVC | Failed the demo | Only `Redacted-0000` counts as redacted. Deciding by value was a wrong guess. |
| Baskets of more than 200 rows were paired by position | 3 false mismatches in 3,845 | Large sets are paired by the values that occur on both sides, which leaves out generated ones. |
| Two random tokens had `_` at the same index, and were split into words | 4 false mismatches in 5,856 | A term is split only if some word is shared. |
| The drafted policy tokenized enums (`slot`, `packing`), so neither side took their branches | 89 regressions were a `match` in 3,845 | `policy suggest` keeps fields with few values, and the report lists tokenized inputs as untested. |
| Without context, the sender's phone number is a literal in the sandbox and a token in the recording | 40% correct | Identifiers are also looked up in masked form. |
| The token of order 816 in a provider's metadata was 365, an earlier order of that session, and the recorded answer was rewritten to that order | 6 `control_differs` in 23,519, from one request | Values that the call echoes are replaced first, and mapped ones afterwards. |
| 101 and 1070 had one hash, since XXH3 combines a short input with its seed by XOR | Found by the benchmark of unordered arrays | The seed is hashed first. |
| Swapping two array elements gave one group for each of their fields | 3 groups for 1 bug | The kind `reordered` |

The fourth is the most dangerous, because the control cannot reveal it: a branch that masking disables
is disabled on both sides.

## When the sides agree with each other only

Only rows lack production's side, so that is where two wrong sides can agree unseen. The evidence is
whatever else the control got wrong.

| Evidence | Before | Now |
|---|---|---|
| A deadline that moved by more than the replay's delay | Noise, since both sides had the same time | `control_differs`. Without a control it is a mismatch, which was undetectable. |
| The same random UUID on both sides | Noise, and learned | `control_differs` |
| The control failed a write, and the candidate wrote no row either | `match` | `unverified_rows` |
| An earlier write to the same resource was not reproduced | `match` | `unverified_rows` |
| The same token on both sides, or `use_control` | `match` | `match`, listed as untested. A digest of masked data can never equal production's. |

Tainting the whole session after one missed write was rejected: one stale field would cost a hot session
thousands of verdicts. Making every request with a tokenized enum inconclusive was rejected too, as
nothing shows that the service branches on it. Those inputs are listed by route instead.

A wrong four-digit amount has the right one as its token once in 9,000 times. The policy says whether
production's field is a token at all, so a kept field is no longer compared that way. With a tokenized field
the candidate can still hit the token itself. A control shows that, and a run without one cannot.

In 200,000 simulated requests with a masked cookie, URL token, digest and six-digit code, 8 were
inconclusive and none was a false mismatch. In all 8 the two sides' codes differed in one digit.

## Successive runs of the Python service

Each has the same 23,518 requests (seed 1), so the last is not a result on new data.

| Change before the run | Correct | False mismatches | Lowest recall | Misses |
|---|---|---|---|---|
| The fixes above | 99.838% | 0 | 23 of 25 | 20 `ambiguous_rows`, 18 `control_differs` after a 403 |
| Expiry is shifted from a request's start, and tied requests get one row each | 99.949% | 4 | 24 of 25 | 8 `ambiguous_rows` |
| Fragments of a request ID and the redaction constant are no evidence for a row | 99.987% | 0 | 6 of 7 | 3 `ambiguous_rows` |

The 403s were taken to be 8-second tokens that expired while a stalled production was answering. They
did not recur, but no run isolated that cause. Nearly all remaining misses come from attributing rows to
concurrent requests. One ambiguous row then made all of a request's row differences inconclusive. It now
affects only its table and the columns that can refer to it, and a serial replay settles the rest.

Without context, 84.0% of 5,854 requests were correct, with 97 false mismatches, measured before the last
change. A code sent by text message is attributed too late to rewrite the request that uses it. The false
mismatches were not analysed. A likely cause is that a candidate's second charge consumes the recording
of the customer's next order.

## Calibration

The first ranking blamed any tokenized amount for a wrong amount, and proposed `loyalty_points` when
the cause was a tokenized coupon code. A masked column spoils most requests that use it, while this
spoiled 2%. So columns are now suspects only above 25%, and the route's own inputs come first. It is
still a guess from names.

## Values that race between sessions

A stock level can agree in the control and differ in the candidate by chance. With two buyers whose order
the candidate reverses, both were false mismatches.

| Option | Result |
|---|---|
| Count how often the control alone deviates in the field | Rejected without building. It is a frequency threshold, and makes a verdict depend on unrelated requests. |
| Excuse every request that updates a row together with another | Rejected without building. Popular products put many `pantry` checkouts in that class. It is kept for a status alone, which no column holds. |
| Excuse a value if overlapping requests moved one column of one row through both sides' values | Chosen. An off-by-one in a request that overlaps no other stays a mismatch. |

"Overlapping" cannot mean a commit during the request: the other request may commit before it on one side and after it
on the other. So it is the other request's whole time, up to its last commit on either side.

The rule can excuse a regression by coincidence, as when `2` becomes `3` while some counter does the same. The verdict
therefore goes to the serial replay, where both sides have one order. A true race usually stays inconclusive there, since
the other sessions' writes are missing and the control differs from production.

## The check on a loaded machine

After the changes above, five runs of the Python service aborted: production answered 403, which it does once an 8-second
token has expired. They had 8 cores, or shared 24 at load averages of 40 to 400, and the cause of the delay was not
isolated. The Rust example completed twice on 8 contended cores, with no false mismatch: 99.77% correct on seed 1 and 99.86% on
seed 7, with a lowest recall of 98.5%. The misses were `sandbox_failed`, and on seed 1 also `ambiguous_call`. That build
excused every delayed call, which was narrowed afterwards.

## One coincidence, counted three times

The UI's test failed in 4 of 35 runs, with every request `control_differs`. In the two runs that were
kept, the key turned customer 1 into 9, and both sides answered 422. The session had apparently created
cart 9. Each later request then counted `x-customer-id: 9` as evidence that the header carries cart IDs,
and with no other session to supply misses, the header was rewritten. Load was the first guess, and was
wrong: the one-in-nine token explains the rate. A serial is now never applied under a name that had its
value in the request that generated it.

## One token for every session

A candidate that gave one constant token to 12 sessions matched 12 times. Each session saw the value once, and it
had the right shape. Options:

| Option | Why not |
|---|---|
| A table of recent candidate values | At 15,000 new values a second, a rare route's constant is evicted before it returns. |
| Three distinct control values for one of the candidate's | With four processes that each cache a token, the first three requests meet that about once in 40 runs. |
| **The last 16 new values of each route and field** | Chosen |

The candidate is blamed if it has one value five times in that window, and the other sides have no value twice. A
per-process cache nearly always repeats on the control within 16 values. The price is that the first four requests
match, and that a candidate which cycles through more than about four constants is missed. The mapping is still
learned, so the session goes on without further differences.

## What the stricter rules cost

Accuracy on seed 2 was 99.995% before the rules against unverified matches. With them it is 99.910% on seed 1 and
99.874% on seed 31, and no verdict is wrong.

- Seed 1 had 74 `control_differs`. The `stripe` preset keeps `customer`, and the suggested policy tokenized the column
  that it comes from. By its name that column is kept, so a detector must have matched one of its sampled values. Those
  are random and not seeded, which would explain why seed 31 had none. `policy check` knew that such fields are joined, and
  `policy suggest` did not. Both now use one index, and the draft gives joined fields the strictest action. Tokenizing
  `customer` in the preset would only have moved the break to every policy that keeps the column.
- "Strictest" alone was wrong, and cut `pantry` to 77.6%. The preset tokenizes `metadata.order_id`, so every `order_id` and
  `orders.id` was tokenized by name. The checkout's plain `id` was not, as three-digit values join nothing, and each later
  request got 404. A field that is named like a kept identifier is now kept if only the object around it was tokenized.
- Seed 31 had 106 `ambiguous_call` in `checkout`, which propagates its context. The first guess was a late call that had
  lost it. A 15-second run reproduced 44, and its gate gave the clue: 120 refusals of the undeclared host, and 119 requests
  with one. hyper's pool races a new connection against an idle one, and keeps the loser. That connection sends nothing, so
  the interceptor reported it after its 2 s timeout, without a context, and every write of that moment was a possible owner.
  A connection without a request now belongs to nobody if that side has made HTTP calls to the same undeclared destination.
  It is still counted, and each call is still its own request's mismatch.
