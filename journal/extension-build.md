# Building and shipping the branch extension

## Problem

Branches need native code in PostgreSQL 14 to 18, without root, headers or a compiler on the user's machine.

## Options

A prototype with scans and inserts was built in three ways. Overheads are medians of ten noisy runs.

| | C, scans only | Rust over committed bindings | pgrx 0.18.1 |
|---|---|---|---|
| Clean build, 6 cores | 0.13 s | 2.9 s for five releases | 71 s, plus 51 s for each further release |
| Stripped library | 14 kB | 18 kB | 410 kB |
| Build dependencies | Headers | None | 116 crates, headers and libclang |
| Added ns per scanned tuple, on 15 and 18 | 1.9, 2.6 | 2.7, 1.7 | 17, 16 |

Rust over committed bindings won. pgrx's guard also removed the constraint name from errors, which services inspect. A C library built
with the headers of 15.20 did not load in 15.18, because an inline function called a new symbol. Bindings contain no inline functions.

## Consequences

- An error is a `siglongjmp`, so the crate is `no_std` and has no destructors. A test checks its LLVM IR.
- On 14.1, 16.0 and 16.8 the prototype's bitmap `count(*)` included private tuples, and on 17.0 and 17.4 it crashed, all with an
  unchanged ABI. Hence the oldest supported minor releases, and the self-test.
- The generator keeps only the items that the source names, and merges those that are equal in all releases, which gives one file of
  about 4,100 lines. It read the headers of 14.23, Debian's 15, 16.14, 17.10 and 18.6. The product has not run on older minor releases.
