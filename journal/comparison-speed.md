# The cost of comparing one request

**Problem.** The whole worker has 66 µs per request. Figures are from `cargo bench -p shadowtee-diff`:
rewrite, compare and summarize a 1 KB JSON response with a control, best of 7 rounds, on a shared
machine with a load average near 60.

| Case | Decode all three bodies | Elide shared containers first |
|---|---|---|
| Equal bodies (nothing is decoded) | 1.0 to 1.3 µs | 1.3 µs |
| A generated identifier and time | 15.2 to 16.2 µs | 7.8 µs |
| A wrong total | 18.2 to 18.7 µs | 10.5 µs |

The roofline is one scan of 1 KB and two `memcmp`, about 1 µs. With full decoding, `perf` put about 45%
in the JSON parser and 15% in `malloc` and `free`, nearly all for parts that were equal on all sides.

Elision scans the bytes that the sides share once, and replaces each array or object in them with
`null`. It gives up when keys, structure or whitespace differ.

- The first design did not give up at a key. `{"a":[1],"b":[2]}` and `{"b":[1],"a":[2]}` would have
  matched.
- Under an `unordered` rule, `[[1,[3]],[2,[4]]]` and `[[2,[3]],[1,[4]]]` would match, as elision assumes
  that elements correspond by index. A hash in place of `null` would give false mismatches instead. So
  routes with such a rule are not elided.
- Parsing nested containers lazily was considered and not built. It still scans each body once.

Evidence for examples needs scrubbing of all three sides, so each worker builds it only for the first
three requests of a group.

## Inputs that it was not tuned on

`cargo bench -p shadowtee-diff --bench body_sizes` has 16 kinds of body from 100 B to 8 MiB. Its first run
found a quadratic case and a wrong answer (colliding hashes, in
[three-way-comparison.md](three-way-comparison.md)). Each column below adds one change to the previous one.
Figures are the best of three runs on an idle 32-core AMD EPYC, without LTO, with the builds running side
by side. The worst run of a cell was up to twice the best.

| Case | Before | Block-wise elision | Known IDs, shared trees | Literal filter | Indexed lookups |
|---|---|---|---|---|---|
| 1 KB, equal (µs) | 1.06 | 1.02 | 1.29 | 1.34 | 1.43 |
| 1 KB, a known ID (µs) | 8.2 | 8.3 | 2.9 | 2.8 | 3.0 |
| 1 KB, generated ID and time (µs) | 9.5 | 10.3 | 10.6 | 11.2 | 10.9 |
| 1 KB, a wrong total (µs) | 12.4 | 12.8 | 13.5 | 13.9 | 13.8 |
| 800 KB, all values wrong (ns/B) | 511 | 56 | 45 | 46 | 49 |
| 800 KB, one known ID (ns/B) | 6.0 | 5.8 | 0.10 | 0.09 | 0.11 |
| 800 KB, one wrong value (ns/B) | 4.6 | 4.4 | 3.1 | 3.3 | 3.2 |
| 800 KB, masked JSON literals (ns/B) | 210 | 210 | 206 | 52 | 53 |
| 800 KB, masked HTML literals (ns/B) | 511 | 517 | 501 | 293 | 268 |
| 800 KB, XML with one wrong value (ns/B) | 78 | 74 | 48 | 51 | 49 |
| 800 KB, generated IDs and times (ns/B) | 276 | 274 | 290 | 279 | 247 |

- **Block-wise elision.** Each of the candidate's differences rescanned the rest of the control's body,
  which equalled production's. An 8 MiB body took 40 s on a loaded machine, and would have stalled its partition.
- **Known IDs.** Substituting them into production's body needs a copy and the rewriter's guesses about
  names. Scanning both bodies together needs neither: at each difference, the two terms must be a known
  pair. A body that fails the scan pays for it, which is the 0.3 to 1 µs in the other 1 KB rows. Most
  responses of a session echo an ID, so this was kept.
- **Literal filter.** The first idea was to mask the side's whole response and compare bytes. That masks
  its already masked data twice, so it fails on any page that mixes data and literals. The filter works per
  value, and so does nothing for a line that mixes them: such text still costs 220 ns/B, of which a fifth is AES.
- **Indexed lookups** were expected to halve the last row, where a profile had 15% in scans of the mappings
  and 17% in searches for deltas. They gained 11%. They also remove a scan of up to 1,024 mappings from each
  request of a hot session, which this benchmark does not measure.

Three later changes, each timed side by side with its parent on a loaded machine. Figures are ns/B at 10 KB and 800 KB:

| Change | Case | Before | After |
|---|---|---|---|
| The literal filter resolves a value term by term, as the judge does | Text, the same mixed line repeated | 291, 370 | 17, 24 |
| | Text, distinct mixed lines | 402, 393 | 162, 178 |
| | HTML | 409, 303 | 255, 334 |
| A masked key is translated once, and one remaining member is paired without a map | HTML | 155, 223 | 48, 55 |
| Members after the last difference are not scanned | 1 KB with a generated ID and time, µs | 8.7 to 12.0 | 8.2 to 12.5 |

- A mixed line was masked three times: by the filter, which failed, and for each side. The first row's gain is mostly
  the filter's cache, so the benchmark got the second case, in which no line repeats.
- The filter was expected to fix HTML too. A profile showed the real cost: tag names are masked in production, so every
  element had another key, which was masked again.
- The last change gains nothing where the difference is near the end. Inside an array it is off, since a truncated
  element would hide that elements only changed places.

Not tried: a cache of word tokens, and deltas that share their position and field.

## The report

A profile of `policy suggest`, which had run for minutes, showed only `Policy::parse`. The Stripe preset's
automaton was compiled once for each of its routes, in every report, page and partition start too. It is
now compiled once. The gain was not timed by itself.
