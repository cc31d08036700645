# A draft that works and can be reviewed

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
