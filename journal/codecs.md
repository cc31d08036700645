# Body codecs

## Problem

MessagePack, Protocol Buffers and images were dropped. Event streams and GraphQL were tokenized as text, which broke
their syntax, and a kept GraphQL query stored its literals. Masking and the comparison had separate media-type tables,
which disagreed on `multipart/related`, and there were three route matchers.

## The seam

| Option | Result |
|---|---|
| A visitor trait over fields, implemented by each format | Every consumer needs a second implementation of its JSON logic: keys, batching of tokens, sampling, identifier search. |
| A shared tree | Allocates for every value, and loses the spelling that masking preserves. |
| **A codec decodes to JSON text, and encodes edited JSON with the original as a template** | Chosen. Masking, the comparison and identifier mapping reuse their JSON code, and types that JSON lacks come from the template. |

Identifier mapping edits bytes, which would have corrupted a length-prefixed string. It now edits the JSON.

Protocol Buffers keys were first plain field numbers. The comparison reports a key of digits as data, so every
difference was in `body.{key}`. They are `f1`, `f2` and so on. `grpc.md` has the reading with descriptor sets.

## GraphQL

The parser is a recursive descent of about 200 lines, because masking needs only the position of each name and literal.
No library was timed against it. A seeded mutation test checks that nothing but keywords lies outside those positions.

Tokenizing every literal of a kept query is the safest rule, but it turns `take: 5` and `sort: DESC` into errors in
policies that work today. Keeping every number and enum would store `lat: 55.95` and `gender: FEMALE`. A kept query
therefore keeps the literals that `policy suggest` would propose to keep, by the same names.

`graphql_operation_routes` is off by default. It gives each operation its own row, rules and gate, but it renames the
routes that existing `[[compare.rule]]` and `optional_routes` entries select. Turn it on for a new GraphQL service.

## Cost

`cargo bench -p shadowtee-masking -- formats/` masks and compresses records of an ID and seven random words. These are
MB/s, the best of five runs on a machine with a load average above 100 on 32 cores, so only large ratios mean anything.
The binary formats are measured by the size of their JSON.

| Format | 100 B | 2.5 KB | 16 KiB | 1 MiB | 8 MiB |
|---|---|---|---|---|---|
| JSON | 15 | 36 | 45 | 41 | 38 |
| Event stream | 15 | 37 | 41 | 38 | 35 |
| GraphQL | 12 | 26 | 27 | 30 | 22 |
| GraphQL before its strings shared a batch of tokens (best of six) | 10 | 22 | 24 | 23 | 21 |
| MessagePack | 13 | 26 | 37 | 24 | 26 |
| Protocol Buffers | 11 | 22 | 26 | 25 | 27 |

Every value is tokenized there, which hides most of a codec's own cost. With kept values, `cargo bench -p shadowtee-masking -- codecs`
gave these multiples of JSON's CPU time for 16,384 records, in three alternating runs at a load average near 90:

| Codec | Before | After | Change |
|---|---|---|---|
| GraphQL | 2.31 to 3.36 | 1.72 to 1.78 | The lexer uses `memchr` and compares bytes, and a kept literal no longer goes through the JSON masker |
| Event stream | 1.82 to 2.67 | 1.53 to 1.59 | Lines are split with `memchr`. The test for binary content, which GraphQL shares, is vectorized. |
| MessagePack | 1.83 to 2.70 | 1.71 to 1.87 | Integers are no longer parsed and printed as 128 bits |
| Protocol Buffers | 1.77 to 2.55 | 1.69 to 1.77 | The same parsing |

The changes were timed together, not one by one. Returning the original bytes when nothing was masked was not done: it would
help only a body without a single token.
