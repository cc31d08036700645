# Dependency audit

`cargo audit` ran against the RustSec database of 2027-01-01, and `cargo deny` checked licenses and
sources with `deny.toml`. Yanked releases were not checked, nor were the Python and npm packages, which
only tests use.

| Finding | Decision |
|---|---|
| RUSTSEC-2026-0594: nonces of private cookies in `cookie` 0.16 | Not affected. It comes from the browser test's WebDriver client, and is in no shipped binary. |
| RUSTSEC-2026-0542: `humantime` is unmaintained | Kept. It has no known vulnerability and parses only the operator's own files and arguments. `jiff` is the successor, but it reads `8d` and `1M` by other rules, so the change needs a test of every spelling that works today. |
| Licenses | Every crate is available under Apache-2.0, MIT, BSD, ISC, Zlib, BSL-1.0 or Unicode-3.0. `r-efi` offers LGPL as one choice among them. |

The audit is not part of `make lint`, because it needs the advisory database, and a new advisory would
fail an unrelated commit.
