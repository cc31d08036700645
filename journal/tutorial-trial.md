# A trial of the tutorial

The target is 15 minutes from `shadowtee init` to the first report with verdicts. This is one trial
by a model that used the docs alone, with `--help`, and read no source code.

## What was tried

shadowtee 0.1.0 from the Debian package, as an unprivileged user without access to `/dev/fuse`, at a
load average above 100. Every port of the tutorial was changed.

The service was written for the trial: Python, PostgreSQL 15, a session cookie, and the routes
`POST /login`, `POST /orders` and `GET /orders/{order_id}`. An order makes one call to a mock payment
provider and passes `baggage` on. v2 charges for at most 3 items. There was no OpenAPI file and no
migration. The traffic was 6 sessions of 3 requests, with quantities from 1 to 6.

## Result

| After `init` | Event |
|---|---|
| 33 s | `shadowtee up` printed `Ready` |
| 62 s | First report with verdicts, after a fixed 24 s wait |
| 99 s | Step 6 finished |

This is a lower bound for a person. The model edited the files with scripts, and had read the
tutorial and the pages on configuration, operations and the proxy before `init`. Writing the service
and creating the database role are not included.

All 18 verdicts were correct: 12 matches, and 6 mismatches listed under one first cause. The fixed
version matched in 18 of 18. After a policy change and a restart, 36 more requests gave 24 matches
and 12 mismatches, and the fixed version passed the gate. A candidate with a wrong script path
produced an error that quoted the interpreter's message. Of the web UI, only the sign-in page was
requested.

`shadowtee demo --duration 5s`, outside the checkout, exited with 0 and passed all 8 checks, both as
root (31 s) and as the unprivileged user (34 s).

## Obstacles

Only the first made a command fail.

| Obstacle | Change to the docs |
|---|---|
| `report --check` failed the fixed version with 100% matches: each route had 6 verdicts, and the gate needs 10. | Step 6 states the minimum. |
| After a policy change, the live run was number 3. `--range-of 1` succeeded, but replayed the older captures. | Step 6 says which number to use. |
| Step 2 points the service at the recorder, which does not listen until step 5. No step restored the URL. | Steps 2 and 6 say so. |
| The draft kept `orders.charge_id`, while the example rule tokenized the provider's `response.id`. `policy check --database` cannot see that. No verdict changed. | Step 4 keeps both, and states the rule. |
| Step 4 had no command for a service without an OpenAPI or HAR file, and no link to the selectors. | Added. |
| The `reader` role's privileges and the nodes' own ports were not mentioned. | Step 2 has both. |
| "Give both production's addresses" read as two addresses. It was unclear whether `migration_command` is required. | Step 3 is reworded. |
| `doctor` warned about sessions in step 1, and later about `/dev/fuse`. | The docs say that neither prevents a run. |
| `report` needs the configuration's directory and the running nodes. The source of a session ID was not stated. | Steps 5 and 6 say so. |

Two messages were confusing:

- For a row difference, `replay --session` printed `production  (absent)`, although production wrote
  the row. Production's rows are not captured; rows are compared with the control.
- With 0 requests compared and 14 pending, `report` printed `None found.` under the differences.
