# What masking let through

## Problem

A review of each path by which text reaches the output without `tokenize` found these. Each has a test in
`crates/masking/tests/masking/detectors.rs` or `crates/shadowtee/tests/masking`.

| Leak | Fix |
|---|---|
| `keep = ["body.user.*"]` stored a password that was added to `user` later, and `header.*` stored `Authorization` | A final `*` skips fields that are named like secrets or personal data |
| A map keyed by full names, addresses or bare phone numbers | A key with white space, 7 digits or encoded text is tokenized unless a rule selects it |
| A base64 cookie or query with one `=` of padding was taken for a name | The same rule |
| Kept text with `password=...`, `call 4155552671`, a bearer token, a private key, base64, `\u0040`, or one invalid percent escape | Detectors that use context and decode |
| A card with unusual separators was missed, and one inside a word was reversible | Both get the card's token |
| A map keyed by single words filled the list of unclassified fields with those words | An object with more than 64 keys is reported as `*` |

A value that is found by context gets the token that it has in a tokenized field, so joins still hold.

## Options that were rejected, by reasoning

- **Tokenize every key that no rule names.** The candidate would understand no request until the policy
  was complete.
- **Mask in kept text every word that is tokenized elsewhere in the exchange.** It would find an echoed
  name, but a kept value would then differ between a capture and the snapshot.
- **Treat every 10-digit number as a phone number.** IDs and Unix times would be tokenized.
- **Detect street addresses and names by word lists.** They cover one language, and would override
  `keep` on a restaurant's address. So a name without a label in a kept field is still stored.

## Memory

The limits on size, ratio and depth held one at a time, but multiplied. These sizes are computed; the
tests now run the same inputs in 192 MiB.

| Input of at most 8 MiB | Needed |
|---|---|
| 1,000 compressed multipart parts, each below the ratio's exemption | 7 GB of output |
| `%252525...41` before padding, or JSON in strings 100 levels deep | One or two copies per level: 0.7 to 3 GB |
| One word | 32 bytes per character |
| A 4 MiB key over an array of 800,000 values | The path was hashed for each value: terabytes |

Parts, embedded documents and escaped text now share one budget of 32 MiB per exchange.

## Files as people save them

The policy, configuration, key, OpenAPI, HAR and value-list files were run in about 180 variants: byte
order marks, line endings, quoting, and so on. None that a real editor or exporter writes was misread.
Those that TOML, JSON or YAML forbid were refused, most with their position.
