# Design review

One reader (a model) who had not written the code reviewed the workspace for layering, file size, repeated
logic, hand-written plumbing, `unsafe` and dead code. The database, snapshot, FUSE and replication crates, the
log's state and reads, the controller's reconciliation and most of the comparison were read closely. The rest
was searched, not read: a duplicate finder (runs of 6 lines), lists of functions and constants that share a
name, and scripts for dependencies, items and fields that nothing uses.

The duplicate finder reported 104 pairs, nearly all of them tables of constants, signatures or `clap`
boilerplate. The lists of shared names found more, because real twins had drifted apart in their text.

## Changed

| Finding | Change |
|---|---|
| Three lists of personal words, in `masking`, `audit` and `report`, disagreed. The report proposed `keep` for `ssn`, `dob` and `salary`; `policy suggest` drafted it for a `zipcode` or `pin` with few values | Both ask `masking` |
| `policy suggest` drafted `keep` for free text that had the name of an enum elsewhere (`reason`), or of a time (`status_update`) | Free text is never kept for its name |
| Two changes that were each right collided: the Envoy module set the request head after the body, and an oversized copy returned to its head. Such an upload was counted as `tee_panic` | The copy waits for its head |
| A public field, the count of omitted row changes, had no reader. The compiler cannot see that across crates, and it was a [wrong verdict](assumptions.md) | Fixed. A search for other such fields found only ones that are serialized or destructured |
| The layering was only prose | `tests/cli/layers.rs` checks the table in `docs/architecture.md`, and that the user path and the sandbox link neither `masking` nor `rpc` |
| The open-file limit was raised by the binary, the proxy and the overlay | Only by the binary, through `rlimit`. The interceptor sets a cap, which is another job |
| Two parsers of `HOST:PORT`, two `is_uuid`, two probes of `/dev/fuse` | One each |
| Six unused dependencies, five repeated as development dependencies, one unused public function | Removed |
| Nine libraries had their version in several manifests, one of them in two versions | All in the workspace's table |

## Left, and why

| Finding | Reason |
|---|---|
| `snapshot` depends on `sandbox`, although the design kept them apart | The target cluster runs production's functions and extensions, so it belongs in a sandbox. The connection to production stays outside |
| `log` depends on `masking` | For the type that proves a capture was masked. It never has the key |
| `log` holds both server and client, so the agent and `cluster` link the server's code; `cluster` in turn brings it to `database` | A split changes no behaviour and touches most imports |
| `replay` depends on `proxy` | For its HTTP/1 reader, which replaced a twin. That reader could be a crate of its own |
| `attribution/tokens.rs`, `correlation/tokens.rs` and `interceptor/similarity.rs` each split messages into words | Their rules differ and were tuned against `make accuracy` separately. Merging them is an experiment, not a refactoring |
| Words for identifiers, amounts, times and enums are listed in `audit`, `diff` and `report` | They answer different questions, and a disagreement costs advice, not safety |
| `format_table_name` in `diff` and `masking`; `read_monotonic_clock` in three crates; the `rustls` provider in four | One to three lines each. The only common crate, `capture`, may not read a clock |
| `comparator.rs`, `agent/outbox.rs`, `tee/producer/copy.rs` and `token/span.rs` have 430 to 490 lines | Each has one job, except that the verdict rules could leave `comparator.rs` |
| Test binaries share fixtures through `#[path]` and `allow(dead_code)` | They need `CARGO_BIN_EXE_shadowtee`, which a support crate cannot see |

Hand-written code that resembles a library's:

| Code | Reason |
|---|---|
| PostgreSQL's replication protocol and `sslmode` | `tokio-postgres` has neither. Messages and SCRAM come from `postgres-protocol` |
| The proxy's HTTP/1, FF1, the segment store | A library was considered for each: see [proxy](proxy.md), [tokens](masking-tokens.md) and [log choice](log-choice.md) |
| The RPC layer | Not examined. It keeps a connection's appends in order, and the simulator replaces its network |
| Times in `diff` | It must find a time at the start of any text and report its length and notation, without allocating |
| Multipart and HTML in `diff` | They split for display and never fail. `masking` has the strict multipart parser |

## `unsafe`

The workspace denies it, and Clippy requires a comment on each block. It is allowed in these places:

| Place | Purpose |
|---|---|
| `tee/memory/segment.rs` | The shared mapping. Every offset is checked, and no reference to a chunk exists |
| `envoy-module` (`abi.rs`, `hooks.rs`), `overlay/preload` | C interfaces |
| `sandbox/helpers/syscalls.rs`, `agent/scheduling.rs`, `allocator`, `commands/up/nodes.rs` | Calls without a safe wrapper, and `pre_exec` closures that do not allocate |
| `masking/token/batch.rs` | One block that overwrites ASCII in a `str` |
| `simulation/entropy.rs`, the sandbox's canary test | Tests only |
