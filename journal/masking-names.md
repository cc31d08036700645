# Personal data outside values, and what a draft may keep

## Problem

Masking failed closed for values and open for everything else. Planted values reached `capture export` in JSON keys
(`john.ravenscroft`, a name in kanji, an IP address, a file name, a random token), parameter and cookie names, subdomains,
the headers of the `http` preset, booleans such as `is_pregnant`, emoji, and a kept cookie that was compressed.

`policy suggest` had the same fault: it kept a field unless a denylist knew its name. So it kept `hiv_status` (ends in
`status`), `race` (few distinct values), `customer_tax_id` (ends in `id`) and `born_at` (ends in `at`).

## Keys

| Option | Result |
|---|---|
| Add more patterns of data-like keys | Rejected: each of the five examples needed its own pattern |
| Keep only `[A-Za-z_][A-Za-z0-9_-]*` | Rejected by reasoning: it renames `connect.sid`, `session.sig` and `.AspNetCore.Session`, so no login works |
| Keep a plain identifier, and a qualified name whose last word is a common one | Chosen, for a policy without a list |
| `known_keys` per section, each with its own names | Rejected by reasoning: a key would be a token in the request and clear in the response that echoes it |
| `known_keys` per section, with one set of names for the whole file | Chosen. A section that the user adds later is not strict by accident, as it would be with one global switch |

The first test for random keys counted changes between letters and digits, and missed 24% of random base62 keys of 16
characters and 82% of those of letters. The test is now the share of a key that is in known or pronounceable words.
It misses 2.5% and 8% of them, and 0.2% and 2.3% at 32 characters. Of 8,015 names of properties and parameters from Stripe's and
Twilio's descriptions and from TypeScript declarations, 12 are tokenized, all dotted ones such as `Totp.Skew`. Only `known_keys` closes
the gap.

A cluster test found a hole that the unit tests had not: `plantedtenant.shop.test` was plain, because `test` is a common
word. A name that ends like a host or a file now has no unknown word, and any other qualified name at most one.

With a list, a key of only common words is kept too. A sample never shows a provider's rare error answer, and its
`error` and `message` are not data. The cost is that a customer called Price leaks as a map key.

The comparison already tried the token of a side's key. That misses `user:TOKEN`, which a service builds from a literal
and masked data while production's key has two tokens, so it now tries each subset of up to five words.

## Hosts

A registered domain is kept without `known_hosts`: tokenizing it fails the `ALLOWED_HOSTS` check of every existing
deployment. Unknown words of a subdomain get their ordinary tokens, so a tenant's host still joins with its row.

For recorded calls, the first idea was to mask the candidate's host before each comparison of origins. That has six call
sites in three crates. Instead the worker gives a recording its declared host back when it decodes it. The host is in
the run's configuration, so nothing is revealed.

## Protocol headers

Tokenizing them whole breaks content negotiation and version checks. They keep a vocabulary and a grammar instead.
`X-Request-Id` stays if it has a digit, because reports are joined with logs by it.

## Booleans

A keyed permutation of two values hides nothing, so the choice is between keeping and redacting. Redacting every unlisted
boolean sends both sides down the wrong branch of most requests. So this is the one denylist left.

## Drafts

A name must consist of neutral words, and its values must fit it. The rule about 2 to 12 distinct values is removed, not
refined: an `owner` with two values is two people. The lists are model-written. Names above the field still use a
denylist, since requiring a known table or parent name would tokenize the `status` of most tables.

Which actions satisfy a constraint is measured, not guessed: the draft is masked and evaluated in PostgreSQL, and changed
for up to six rounds. An exclusion constraint is the exception. A sample without a conflict proves nothing, because
tokens keep no order, so any masked column under an operator other than `=` is an error.

## Presets and fingerprints

The fingerprint covers the presets' rules, so editing them would have made saved ranges unreplayable. Leaving the
fingerprint alone would have compared old captures by new rules. The first release's files are therefore frozen, and
the text that `apply` stores ends with a marker of the version. A test pins the fingerprint that the first release's code
computes. The new rules come from Stripe's OpenAPI description 2026-09-30 and Twilio's `api_v2010` and `verify_v2`.

Compiling a preset took cubic time in its number of `**` rules, and `suggest` compiled it once per route. States that differ
only in the rules that end there now share their transitions, and `suggest` compiles one policy.

## False cards in `scan`

Masked text with lists of numbers had about one false card per 10 to 50 lines: the tokens of neighboring numbers pass
the Luhn check together as often as any digits do. The masker may join such numbers, since that only masks more. `scan` now
needs a card's usual grouping and no neighboring group, and skips a number that is labelled as an ID, an amount or a time.
On generated files of IDs, durations, columns and timestamps, masked and not, findings fell from 1,181 to 7. Those are
three numbers with the lengths of an American Express card's groups.

## Large descriptions

Drafting Stripe's own description, with 612 operations whose schemas refer to each other, was stopped after 120 s at 10 GB.
Fields with one ID's name were paired each with each, and a body was cut off depth first. Now they are paired with one
representative, and bodies lose their deepest levels: 11 s and 0.8 GB, and the draft passes its check.

## What fits a name

| Named like | Fits |
|---|---|
| A time | A date or a time of day; a Unix time; a duration below 10,000 or a multiple of 600. In OpenAPI, an `integer` or a string with a `date`, `date-time` or `time` format. |
| An amount | A number with up to 3 decimals, or more for money, rates, distances and durations. A `position`, `page` or the like is an integer of up to 6 digits. OpenAPI's `number` is taken to have many decimals, unless its name is like `count` or `id`. |
| A label | At most 48 characters without a space or a number with 4 decimals. Up to 256 distinct values that repeat; otherwise up to 32 words, or 8 of any form. |
| A bare `code` | Nothing, unless the key above it names its kind, as in `error.code` |

A field's route counts as a key above it, and so do its table and schema, even if their words are joined as in `clinic_medicalrecord`.
In a route or table of health data, credentials or addresses, a draft keeps only serial keys and bookkeeping times such as
`created_at`. For credentials it also keeps labels, times of events and a user's ID; for addresses, IDs, times and `status`.
For both it keeps prices, quantities and totals. A route that ends in `login` or the like counts as one of credentials,
and one of salaries or income is treated as health data is.

No list has every sensitive subject, so a draft also keeps less where a name has a word that the vocabulary lacks:

| Where | Kept only |
|---|---|
| A route, a table or a key above the field has an unknown word, as in `/conditions` | Labels whose values all have [known words](../crates/masking/vocabulary/states.txt), such as `active`; a currency, a language or the like |
| A bare `type`, `kind`, `category`, `class` or `topic` in a person's records, as in `/users/{id}/history` | The same |
| A person's records whose own name is unknown, as in `/users/{id}/conditions` or a table `conditions` with a `user_id` | Of numbers, times and IDs: money, paging, bookkeeping times, and generated keys |
