# A draft that works and can be reviewed

The limit of 30 decisions, the rules for reference tables and the constant for countries were [replaced](draft-evidence.md).

## Problem

On pretix, the draft had 2,930 lines and about 900 kept fields, and 1 of its first 7 verdicts was right. It tokenized `{"item": 2}` but kept the key, stored the tenant's slug
as a route's literal but tokenized its column, and took every table for an unknown subject because of the prefix `pretixbase_`.

Figures are from single runs of a development build, on three cores of a machine with a load average near 100.

## Joins

| Option | Assessment |
|---|---|
| Any shared value joins two fields | Small integers and words such as `early` coincide. Letting `keep` win stores a diagnosis, and letting `tokenize` win breaks an enum. |
| A global list of unmasked words | Joins would hold by construction, also in HTML. It puts sampled values in the policy, and a token could equal a listed word. Not built. |
| The string literals of the service's code as proof | `node_modules` has lists of names and cities, and an enum of diagnoses is code too. Not built. |
| **Shared values, confirmed by a unique column or by a name** | Chosen. An integer must be in the key range of a table with the field's name, and is then classified as `NAME_id`, with every restriction of that name. |

Only path segments and UUIDs are looked up in production's indexes. Other inputs can be passwords, and production may log its statements.

## Review

| Option | Assessment |
|---|---|
| A ranked comment above the usual lists | One change needs an edit in up to 20 sections. |
| **`[decision.NAME]`, expanded into the sections when the policy is read** | Chosen. Fingerprints, `policy check` and `calibrate` are unchanged. |

Grouping by joins alone leaves a decision for each column of an empty table, so kept labels are also grouped by their last word. Text that gets no decision has the type `word`. It first
admitted digits, and so `hunter2`; a test found that. A dictionary word can still be a password or a diagnosis, so the type only narrows a `keep` that the names already allow.

| Draft | Lines before | Lines | Decisions |
|---|---|---|---|
| pretix | 2,930 | 1,388 | 30 |
| Vendure | 1,243 | 645 | 21 |

pretix validates an address's `country` and `_scheme`, which no tool may keep. They become constants. A token that is another valid country was rejected, since services enable only some.

## The trial

| Option | Assessment |
|---|---|
| A private cluster and `calibrate` | It needs more traffic, and captures under the unrepaired draft. |
| A snapshot from before the sample | The draft does not exist yet, so production would hold a transaction open for the whole sample and every variant. |
| **A snapshot after the sample, and each request alone** | Chosen. No session has to be repeated. A request that cannot be repeated fails under every variant, and so selects nothing. |

The search is that of `calibrate`. Three decisions of which two are needed took 11 replays, each with a snapshot and new processes.

## What the applications showed

| Symptom | Cause | Change |
|---|---|---|
| Vendure: every login was refused | `authentication_method.type` has a class name, under an unknown subject | A dictionary word before the table's own name is a subclass |
| Vendure: a query got 400 | The enum value in `sort: { createdAt: DESC }` was tokenized | `asc` and `desc` are labels under any neutral or unknown name |
| pretix: the widget listed products in another order | It sorts by a tokenized `name` | A catalog's one-word names are a masked decision, which the trial can keep |
| pretix: without the prefix, empty `state` columns of addresses were kept | The unknown subject had hidden that | `state` beside a street or a city is personal |

## Open

- pretix's HTML page mixes constants, kept numbers and tokens in one text, and stays `masking`.
- A cleared boolean of a person's record, such as `checkin_attention`, needs a person's decision, and fails the gate until then.
- Vendure's administrator has its password as its user name, so that login is redacted and refused.

## What a draft keeps

| `suggest` drafts | For |
|---|---|
| `keep` | IDs, amounts, times and labels whose names have only [neutral words](../crates/masking/vocabulary/neutral.txt), if every sampled value [fits the name](../docs/masking.md#what-fits-a-name) and nothing above the field is sensitive; keys that the database generates; the history tables of migration tools; the names in a GraphQL document, if its field had no other text; the booleans, numbers, times, codes and dictionary words of a reference table |
| `mask_as_url` | A link to the service itself. A link that a client sends also gets a route, which may need `optional_routes` in the [gate](../docs/reports.md#release-gate). |
| `generalize` | Latitudes, longitudes, and `point`, `geometry` and `geography` columns, to 0.01°. If a sampled value is not in degrees, a number is tokenized and such a column redacted. |
| `types` | `number` or `label` for each kept input of a route whose samples fit one, `word` for kept text outside the decisions, `id` for long numeric IDs, `phone` for digits that another field has after a `+`, `flag` for a redacted field that was only ever `true` or `on`, and `id_map` for an object whose numeric keys are sampled IDs or in a primary key's range |
| `redact` | Passwords and fields that repeat one, special-category booleans and values with under a million possible tokens, and bodies that cannot be decoded |
| `redact_as` | [Password hashes](../docs/setup.md#logins). A column that may be personal and whose tokens violate a check constraint. The constant comes from the constraint. Below a personal field, a country's code becomes the most frequent sampled one, and a common word that never varies becomes that word. |
| `tokenize` | Everything else, however few distinct values it has. That includes free text, credentials, a person's ID that is a user name, and fields below an address or other personal data. |

A reference table holds a catalog or settings: no name of it or of its columns suggests a person, a credential or an activity such as an order, and its foreign keys lead
only to such tables. A voucher's code is never kept, and a setting's `value` only if no setting is named like a credential, and then with the type `word`. A prefix such as `pretixbase_`, which five tables share and no dictionary has, does not count as an unknown word.

A number in a sampled path is an ID if it has up to 4 digits, is a UUID that a unique column named like an ID has in any row, or is in the range, at most 2^32 wide, of a primary key, except after a noun such as `codes` or `invitations`. Any other must
equal a field that is named like an ID, or have the length of the noun's ID in a body or a table.

The draft is tested against the database's constraints, and has a comment where one still needs an edit. Fields with the same values get one action:

| Fields | Action |
|---|---|
| That share a foreign key, an ID's name, or three values of 8 or more characters | The strictest of theirs, even where a preset keeps one. An ID inside a tokenized object, such as `metadata.order_id`, is kept. |
| A field such as `item`, whose values are all keys of a table such as `shop_item` | That of `item_id` |
| A path segment or an input whose values a unique column has. Such a segment is a parameter, even if it has one value. | The column's if the field's name is neutral, and otherwise the stricter |
| A label with a neutral name and the values of a kept one | `keep` |

A response's field can stay tokenized while its column is kept, since outputs are compared in masked form too.

Decisions have these ranks:

A route needs a section of its own as well, and a section's own rule for the same selector wins. The ranks are:

1. What the control needed in the [trial](../docs/setup.md#the-trial).
2. Kept identifiers that are text, or that are numbers in a path which names no table.
3. Kept labels of which some are not dictionary words.
4. Tokenized labels that the service reads, and booleans that become false.
5. Kept labels that are all dictionary words.
