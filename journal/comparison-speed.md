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
