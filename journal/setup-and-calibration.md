# Set-up and calibration

## Problem

With a drafted policy, two unfamiliar services got 0% `match`. Vendure needed 138 edits for 74%, and each edit needed a
new snapshot and new traffic. A live sample needed a second configuration, and a restart of every tee afterwards.
`report --calibration` guessed from names, and its first advice was usually wrong.

## Sampling

| Option | Result |
|---|---|
| A socket of its own, as before | Envoy's configuration changes twice |
| Take the agent's socket, and release nothing | Rejected by reasoning: the ring fills after 64 MiB, and a second sample reads the first |
| Take it, and let the next agent count from zero | Built, and dropped. The tee got a new identity, so `ledger` reported its counter file as 1,669 missing requests. |
| Take it, and commit the cursor and the drops as an agent does | Chosen |

## What the drafts lacked

Each row was fixed for its kind. The names in a GraphQL document are now kept too, since a sample lacks the rare ones.

| Seen | Fix |
|---|---|
| (Known beforehand) A redacted password matches no hash | The hash column gets the hash of the redacted password. It has the sample's cost, since Django rewrites any other at each login. |
| Vendure found no product. Its channel's code, its permissions and its shipping calculator's arguments were tokens. | Codes and numbers in reference tables are kept |
| Vendure's tax was 42% and not 20% | `tax_rate` refers to `customer_group`, which is a table of kinds and not of people |
| Oscar's requests name products and baskets by URL | Links are masked by their route, and get one |
| Oscar answered `book` from a kept field and a token from the column | Labels join whatever their length. Tokenizing an output is always safe, since it is also compared in masked form. |
| Oscar's basket was not found at checkout | Not the policy: the rewriter took a link in a body for plain text |

A wrong guess: any undecided field with an enum's values was kept. An existing test showed that this keeps `lupus_stage`
if it shares `first` and `second` with a status. The name must now be neutral too.

Searching the service's program files for each value was considered, as only a value that the code knows needs keeping.
It was not built: compiled programs have no separators between strings, and `node_modules` has most first names.

## Experiments

| Option | Result |
|---|---|
| Apply each trial policy to the cluster, with new traffic | Rejected by reasoning: it stores unreviewed fields in the log, and takes a snapshot for each |
| Keep an unmasked sample, and mask it again | Rejected by reasoning: the agent has the tees, and the sample needs a snapshot of its own time |
| Change an input's token and watch the output | Rejected by reasoning: both tokens take the same wrong branch |
| Invert the tokens of the tested fields, and update those columns in an overlay | Chosen. It needs only the key, the saved captures and production's rows. |

The first search halved the set, and gave the requests that neither half's removal lost to one of the halves. Every
experiment that failed by chance then started a branch that never ended: on Vendure it was stopped after 57 experiments and
23 minutes. Now such requests are dropped, an experiment of the search stops after two passes, each round has an experiment that removes nothing, and each result is tested again.

Unmasking a unique column of small numbers collided with other rows' tokens, so such a column stays masked. The first rule
that was proposed for Oscar was `use_control` on a list of orders that was empty because the checkout had been refused. Rules
are no longer tested after a refused request.

## Results

Production's version against itself, on a machine with a load average of 50 to 130 on 32 cores. The traffic is scripted,
and each figure is one run. Kinto was first run after the rest was finished.

| Application | Requests | Conclusive from the draft | After `calibrate` | Hand edits | Planted values stored |
|---|---|---|---|---|---|
| Vendure 3.7.2 (NestJS, GraphQL, behind Envoy) | 657 | 99.8% | Not needed | 0 | 0 |
| django-oscar 4.2.1 with django-oscar-api 3.3.0 | 392 | 77.0% | 77.0% | 1, for 100% of 395 | 0 |
| Kinto (Pyramid), not used during development | 300 | 0% | 0% | None found | 0 |

The drafting rules were changed while running the first two: Oscar's first draft got 25.9%, and Vendure's found no product. Vendure's
one inconclusive request is its administrator's login, whose name equals its password and is therefore redacted. With
`tax_rate.value` tokenized on purpose, `calibrate` proposed that column and nothing else, in 142 s.

Oscar validates an address's `title` against a list. That is below a personal field, so no tool proposes it. `calibrate`
prints the control's answer, which names the field.

Kinto builds its keys from literals and user names, as in `account:NAME` and `/buckets/ID`, and has both kinds in one
column. No action on a whole field keeps the literal and masks the name. A list of words that are their own tokens would, and is
not built. Its draft also kept an empty `user_id` column that later holds user names, which is fixed.

## Random keys

Without `known_keys`, 2.5% of random base62 keys of 16 characters passed for identifiers. A likelihood ratio between
uniform characters and a model of letter pairs from the vocabulary was added to the earlier test. Measured alone, on
10,000 keys each and 7,941 names from TypeScript declarations:

| Threshold | Missed at 8, 12, 16 and 22 characters | Names taken for random |
|---|---|---|
| e⁻⁴ | 16%, 5.2%, 1.5%, 0.23% | 1 |
| e⁻² | 6.9%, 2.3%, 0.61%, 0.07% | 1 |
| 1 (chosen) | 2.7%, 0.69%, 0.12%, 0 | 2, which consist of common words and are exempt |

Tokenizing every unknown key of one word was rejected: under a policy without a list it renames the service's own fields.
