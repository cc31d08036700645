# Verifying a request's state

**Problem.** The search accepted a state as soon as the control gave production's response and its transactions had counterparts.
Scripts showed four ways in which that state was still wrong: it had one of the request's own commits, a counterpart was another
writer's, a stored value came from an earlier state, or no state reproduced production and the best one decided.

## A state with the request's own commit

Production's commits have no owner, so only an execution on an earlier state can show that one is the request's.

| Option | Why not, or its cost |
|---|---|
| Look for rare shared values, as before | A first transaction on a row that the request looked up shares none: 24 of 24 regressions matched. |
| Always start at the request's first state | The serving pair would run each write of a busy row on a wrong state. Not built. |
| Always try that state too | One more execution for each write on a busy table. Not built. |
| **Try it if the control has fetched a row version from the flight** | Exact for inserts and for updates that the statement still finds. The branch already reports that range. |

A branch cannot report a row that a commit has deleted or moved out of an index range, because the heap never returns it. That doubt
has a backoff for each route and table. A request's own first transaction recurs on its route, so there the attempt stays useful.
The same backoff decides whether a differing stored value starts a search, since a host name differs in every request.

## A state that is not found

The first rule was that no verdict rests on an unreproduced field that depends on the state. That misses a regression in another
field which only the wrong state triggers, so blame also needs the difference on every attempt with the same path. The verdict is
`not_reproduced` and not `state`, because the sides did differ on equal rows of production. Forcing the wide search whenever the sides
differ was rejected: an uncheckable random field would cost 32 executions in each request.

## Split views

The first rule, "blame only a difference that a whole state shows too", was wrong. It passed a candidate without its optimistic lock,
which is correct on every whole state (RECHECK-1). The corrected rule excuses a difference only if the split means something else for
the candidate, whose statements have other positions, and if the control did not react to the other commit.

## Counterparts

Making every unequal kept column a contradiction was rejected for inserts, and for values that the route has never reproduced. A host name,
a local time or a signed timestamp would make each request of a correct service `state`. One wrong guess: I expected the comparison of
rows to reject a time that is four days off. It tolerates any time against production, because it does not know a column's policy.

## The `orders` workload

These runs used a development build on ten cores that other work saturated, so production's requests were slow and overlapped often.

| Run | Verdicts | False | Inconclusive |
|---|---|---|---|
| 700 requests/s, with the rules above | 20,353 | 0 | 7 |
| 900 requests/s, with the rules above | 40,188 | 0 | 113 |
| 900 requests/s, with the two fixes below, ended by its timeout at 70% of its requests | 70,867 | 0 | 0 |
| 1,000 requests/s, with later changes of other parts of the engine | 73,346 | 0 | 42 |

The search made 1,069 further executions in the first run, and 7,745 for 74,784 requests in the third. No run of the earlier
search on the same captures gives a baseline. Traces of the second showed two causes:

- In the examples read, an order needed a split view and found it, but the candidate's patch had a row that was inserted between the two states. No early
  statement read that table. The view is now invalid only if one does.
- A read or an order needed an early state in the middle of its flight, and only the first state was tried. Most attempts followed a busy counter's
  values into the past, as if production had used a cache. Two attempts of which each reproduces the other's differing fields now give the
  split view, and values from an attempt that is worse than the best one come last.

The four runs have 204,754 verdicts and no false one, which confirms the fix of ORDERS-1. The last run's 42 inconclusive verdicts are
reads of a wrong added column that were `not_reproduced` (ORDERS-2). Each had one attempt, so the search is not their cause, which is unknown.
