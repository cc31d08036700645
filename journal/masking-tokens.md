# Masking: the token function

## Problem

The candidate gets masked requests and a masked database, and must do what production did. So a
token has to survive whatever the service does to a value between the two: case folding, phone
normalization, parsing as an integer, embedding in a sentence. Unique columns must stay unique.

## Options

| Option | Result |
|---|---|
| Truncated HMAC | 4,894 collisions among 10M phone numbers in a design experiment. Rejected. |
| FF1 over the whole value | Unique, but `Ann` in a column and in `Hi Ann` differ. Rejected on paper. |
| FF1 per word, with detectors for larger units | Chosen. No collision among 10M phones or 10M emails. |
| The `fpe` crate | 1.3 µs per value with a custom numeral type and 4 µs without, against 0.33 µs for FF1 on `u64` halves (design experiment). Twelve values are about 25 words, so the crate alone exceeds the budget. It is the test oracle instead. |

A word is a mixed-radix number with one alphabet per position. FF1 needs one radix, so the cipher
takes the smallest `radix ^ 2`, `^ 4` or `^ 8` that covers the domain, and cycle-walks.

Rules that came from asking what replay would get wrong:

- Integers are permuted inside bands cut at the type limits, so an `int4` stays one in JSON, where
  the type is unknown. `-32768` needs a band of its own.
- Leading zeros and a fraction's trailing zeros are kept, because `007` is 7 and `12.50` is `12.5`.
- A phone token is the calling code plus the integer token of the national number. Keeping the
  prefix of every long integer would match every spelling without a `+`, but would expose five
  digits of each account number. Only 16 common mobile formats get that treatment.
- A token never becomes a valid card: the candidate would accept what production refused.
- Bare 13- and 19-digit numbers are not cards. One in ten barcodes and 64-bit IDs that start with 4
  passes the Luhn check.
- A card token with ten hash digits could be reversed by the key holder, by enumeration. It has at
  most six. The four digits that this frees hold a tag, by which `scan` tells tokens from cards.

## Speed

The machine was shared, with load averages from 15 to 70, and the same binary varied by 2x. The
figures are the fastest pass of three concurrent runs of all four builds, in µs, masking only.

| Build | 12 values | Every field | Four new words |
|---|---|---|---|
| First version: AES-256, one call per block | 29.1 | 99.0 | 2.27 |
| AES-128, all rounds in one backend closure, 64-bit division | 27.1 | 82.4 | 1.70 |
| Plus a 512-entry token cache | 33.2 | 62.8 | 2.39 |
| Plus a table-driven prefilter, a UUID shortcut and no allocation per word | 18.8 | 45.3 | 2.21 |

The noise hides the cache's effect on the first column. It costs time where no value repeats.

The wrong guess was that the cipher would dominate. It was 40% of the first profile, which is
mostly the every-field case; with 12 values it is now 14%, and the rest is flat: key lookup 6%,
JSON parsing 15%, the prefilter 4%. With compression the total is 22 µs, against a target of 20 and
a roofline of about 16 from a prototype that had no policy, headers or per-word tokens. Not tried:
interleaving the Feistel rounds of several words, which would hide AES latency and matters most
for snapshots of text columns.

Forcing the walker's small functions inline, with shortcuts for `application/json` and a single
matching rule, gained nothing measurable (best 20.9 µs before and after) and was reverted.

## Failures

- At first `1-415-555-2671` had another token than `+14155552671`; a spelling test
  found it.
- The fuzzer found that `<?xml2 encoding=...?>` chose the charset while the parser saw a processing
  instruction, so the output could not be decoded again.
- Reading the code found quadratic time on text that repeats `AKIA-`, and nearly so for `eyJ-`.
