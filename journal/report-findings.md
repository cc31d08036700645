# From many first causes to one finding

## Problem

One regression in Vendure was reported as 54 first causes and 87 lines of the gate. A wrong cart changes dozens of fields, each to
another wrong value, and the worker links a difference to an earlier one only if the value or the error is the same.

## Options

| Option | Result |
|---|---|
| Link more in the worker | Changes no stored run, and adds heuristics to the code that decides verdicts. |
| Combine causes that share one example request or session | Independent regressions that are both frequent share one by chance. |
| Combine by the last name of the field | `id`, `total` and `status` combine unrelated regressions. |
| A sketch of each group's sessions in the summary | Allows a real test of association, but enlarges every group of every commit, and saturates in a long run. Not built. |
| The same last two names, or all examples from the finding's sessions | 5 findings on Vendure. Each symptom's three earliest examples are from slightly different sessions. |
| Chosen: the same, with most examples instead of all | 1 finding and 1 line of the gate, from 7 first causes and 31 differences, in a new run. It needs nothing new in the summary, so it works on stored runs. |

The first three options were rejected by reasoning. The measurements replay Vendure with a wrong cart merge at login, and sessions keyed by
customer. Sharing a session is no evidence for a difference that most of a route's requests have, so those must share requests.

Whole calls and refusals are combined only with the same call elsewhere. They are side effects that a reader must see by themselves, and
a refusal in every checkout would otherwise absorb every other regression of that route.

A group keeps only its three earliest examples, so a rare symptom that first appears in a late session stays a finding of its own.
The opposite error hides nothing: a finding lists all its differences, and each is accepted and gated separately.
