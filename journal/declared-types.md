# Declared types and strict keys

## Problem

Five known leaks and wrong tokens had one cause: a value's text does not show what it is. `90210` is a postcode or an ID, `price` a field
or a user's name, 16 digits a card or an order, and a missing boolean false or absent. A field that a draft kept because its samples were
numbers also kept any text that a client sent later. Each heuristic that had been added moved the error elsewhere.

## Options

| Option | Result |
|---|---|
| Make `known_keys` and a type for each `keep` mandatory | Every existing policy would fail to load. |
| Tokenize every unlisted key by default, in a new algorithm version | A policy without `known_keys` would rename the service's own fields, and give no verdict. |
| One action for each case, such as `keep_number` or `omit` | A field's action changes during calibration and review, and its type does not. Every consumer of actions would need the new ones. |
| **A `types` table beside the actions, and `strict_keys`; drafts write both** | Chosen. A policy without them keeps its fingerprint and its tokens. |

## Details

- `strict_keys` admits a key that differs from a named one only in its numbers. Forms such as `item_12=1` would otherwise work only for sampled items.
- An `id` with a card's form is permuted among such values, and any other has its usual token. So only the few that look like cards need the type
  in every place. A permutation of all integers would have broken each join with an undeclared field.
- Removing a `flag` must also remove its comma and its indentation. The test compares every subset of four members, compact and indented.
- A draft gives types only to a route's inputs. Types for responses and columns would double its length, and the service has validated those values.
- A number of 5 to 7 digits in a path used to be kept unseen. It now needs a sampled ID or a primary key's range. A one-time code inside a large
  table's range still passes for a key.

## What remains

A policy without `known_keys` stores keys that are English words. A `label` can be one name. A checkbox in a multipart form shows its presence.
The effect of `strict_keys` on the share of correct verdicts from an unedited draft has not been measured on real applications.
