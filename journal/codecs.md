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
difference was in `body.{key}`. They are `f1`, `f2` and so on. Descriptor sets are not read: the policy reaches agents as
text, and the comparison has no schema for a route.

## GraphQL

The parser is a recursive descent of about 200 lines, because masking needs only the position of each name and literal.
No library was timed against it. A seeded mutation test checks that nothing but keywords lies outside those positions.

Tokenizing every literal of a kept query is the safest rule, but it turns `take: 5` and `sort: DESC` into errors in
policies that work today. Keeping every number and enum would store `lat: 55.95` and `gender: FEMALE`. A kept query
therefore keeps the literals that `policy suggest` would propose to keep, by the same names.

`graphql_operation_routes` is off by default. It gives each operation its own row, rules and gate, but it renames the
routes that existing `[[compare.rule]]` and `optional_routes` entries select. Turn it on for a new GraphQL service.
