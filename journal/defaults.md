# Which defaults could leak, lose data or give a wrong verdict

**Method.** Every `warn!` in the crates, every line under a "Limits" heading, and every setting whose
description tells the user to do something for safety was read with one question: what happens to a
user who ignores it?

## Changed

| Found | Change |
|---|---|
| A tee, an agent or a snapshot that could not lock its memory on a host with swap only warned. `policy suggest` discarded even the warning. | They refuse, unless `capture.allow_swap` is set. |
| `init` printed "keep the key out of version control". | It also writes a `.gitignore`. |
| A stock level that races between sessions could give a false mismatch, and the manual suggested a rule. | The race is detected from the rows. See [three-way-comparison.md](three-way-comparison.md). |
| A cached live table could give a false mismatch. | A second replay confirms it. See [live-tables.md](live-tables.md). |
| A background task could race with its session's next request. | See [background-tasks.md](background-tasks.md). |
| `scan` could not see into compressed TOAST values. | It reads a snapshot's rows through PostgreSQL. |

Options for swap:

| Option | Result |
|---|---|
| Fail the tee's start | Rejected: it would stop a gateway, against P1. The tee runs and copies nothing, and `status` says why. |
| Let the agent lock the ring | Rejected: the ring is fullest while the agent is dead. |
| Shrink the ring to `RLIMIT_MEMLOCK` | Rejected: the usual 8 MiB would silently drop every large body. |
| Refuse whenever `/proc/swaps` has an entry | Too strict: a container sees its host's swap. A control group with `memory.swap.max` of 0 counts as safe. |

Swap that is enabled after a process has started is not noticed.

## Left, with the reason

| Default or caveat | Why it stays |
|---|---|
| A tokenized input can disable a branch on both sides | The verdict is true for the masked request, and the information is gone by design. The report lists such inputs as untested. |
| Without a control, a wrong number can equal the right one's token | A run needs `--no-control` to get there. |
| A one-word JSON key is stored | It cannot be told from a field name, and tokenizing field names would break every candidate. Detectors still apply. |
| The schema's text is not masked | Function bodies and defaults are code. Masking them would change what the candidate does. |
| No `session_key` | No default can guess it. Both sides then lack the same writes, which is inconclusive, and `doctor` warns. |
| A missing locale, extension or large object | Both sides lack it, which is inconclusive. |
| A service's `environment` is stored with the run | It is the user's own configuration file, and the sandbox needs no real secret. |
| `--trust-disk` | It is off, and is the only way out after two replicas are gone for good. |

## The kill switch

A plain `apply` sent the file's `[capture]`, so an unrelated edit undid `apply --disable`. `apply` and `up` now keep the switch on
until `--enable`. The sample ratio still returns to the file's, since the file is where users expect to find it. The command reads
the active settings and then writes, so a `--disable` between those two calls is lost. The rule belongs in the controller's state machine.
