# What a draft may keep, and on what evidence

## Problem

To stay within 30 [decisions](draft-decisions.md), drafts kept fields without listing them: any number, date or word of a table that looked like a catalog, any boolean that was named like a catalog's
column, and any field that was joined with a kept one. A tester had phone, tax and account numbers, door codes, dietary flags and secrets stored that way (PUBLIC-6, 7 and 15). Each rule had been right on the two applications that it was written for.

The rule is now that a value is stored only if a listed decision keeps it, or its type admits no name or address. The limit is gone.

## Catalogs

| Option | Assessment |
|---|---|
| List what the old rules kept | It satisfies the rule on paper, but an unedited draft still stores the account numbers. |
| Keep nothing for a table's name, and let the trial find what is needed | The trial sees only repeatable requests. On Vendure, a first version tokenized the names of a shipping calculator's arguments by mistake. The trial reported 28 of 28, and then all 16 `SetShipping` requests of 231 were inconclusive (92.6% correct). |
| **A known name, values too short to be personal, and a decision** | Chosen. A number is below 1,000, since a PIN has four digits. |

With the chosen rules, Vendure's unedited draft has 24 decisions, and 231 of 232 requests were correct (99.6%), with no false verdict and no planted value stored. The miss is the administrator's login. These are single runs of a
development build on three cores, at a load average above 100. pretix was not run.

A setting's `value` is masked even then, because a password can be a dictionary word.

## Types

A type on the request alone protects nothing, since services echo and store their inputs. So every kept field has one.

| Option | Assessment |
|---|---|
| `label` for times and UUIDs | It admits one name, so each such field would need a decision. |
| Let `number` admit them | Existing policies would store more than before. |
| **The types `time` and `uuid`** | Chosen. |

The first version gave `label` to Vendure's `role.permissions`, whose sampled values exceed that type's 128 bytes. A field whose samples fit no type now has none, and is in a decision.

## Countries

| Option | Assessment |
|---|---|
| The most frequent code as a constant | A candidate that loses the country matches (PUBLIC-18). |
| A token, which the trial may keep | pretix refuses a token at checkout, which the trial cannot repeat. Not built. |
| **Kept, in a decision of its own** | Chosen. A country outside an address was already kept as a label, and `policy check` already took it for coarse. |

## Earlier drafts

`policy check` drafts the same sources again, and warns of each field that an earlier draft keeps and the new one masks or types. It recognizes an earlier draft by its introduction or its decisions, since a
policy that somebody wrote has been decided. An error would have failed pipelines over fields that were reviewed.

## Open

- A kept amount or ID stores any bare number that a user enters there, and a kept label any single name.
- An exported test file has the tokens of the words that the control printed, under their digests. The test must find them without the key, so whatever hid them from a reader of the file would hide them from the test too.
