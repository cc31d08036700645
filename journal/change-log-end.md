# What may end a change log

## Problem

A past state cannot be recomputed, and without it a regression matches. Seven case scripts each lost states through an ordinary fault. The code had the wrong default: dropping
a writer sealed its segment, and most errors on the way to a follower became a divergence. So a `kill -9` of the node lost nothing, and a handled error lost everything.

## Decision

`SnapshotError::Diverged` is the only error that ends a log. `DatabaseStream::record_divergence` acts on it for a running follower, and `FollowedServer::start` at a takeover.

| Error | Before | Now |
|---|---|---|
| A lost slot, a restore of production, a change that cannot be masked or repeated, a failed precondition | Ends | Ends |
| A statement that the follower refuses for its content | Ends | Ends |
| A statement that fails with a closed connection or an SQLSTATE of the classes 08, 40, 53, 55, 57, 58, or XX001 and XX002 | Ends | Rebuild |
| The same error at the same change after that rebuild, except a closed connection, 08, 53100, 57P and 58030 | Ends | Ends |
| A failed write of the local segment, a failed stop | Ends | Rebuild |
| Production's error while it decodes, outside those classes, for 30 s | Ends | Ends |
| Any other error of the stream for 30 s: no WAL sender, a slot in use, a commit that waits for a synchronous standby, a failed dump | Ends | Retry |
| No WAL sender, or a wrong `empty_tables`, at the start | Ends | Retry, or exit with the slot |
| A failed read of the log or the generation, no space on the log nodes, missing programs, a failed sandbox, at a takeover | Ends | Retry |
| A corrupt local copy of the generation, at a takeover | Ends | Fetch it again |
| Any failure of a standby's replica | Ends at the takeover | Rebuild |
| A segment that the log nodes lack, for a reader | Ends | Wait |
| The same at a takeover | Ends | Ends: production has been told to discard those changes |

Every retry is bounded by the slot. A takeover checks it first, so `max_slot_wal_keep_size`, or an operator who drops the slot, ends a wait that would never succeed.

## Options

They were compared by reasoning. Only the last row of each table was built.

| After a failure of the follower itself | Against |
|---|---|
| Restart its PostgreSQL | It runs without fsync, and may lack a commit that the log has |
| Rebuild one server within the epoch | A second way to continue a log, with segment names that no longer follow from the epoch |
| Abandon the log, resign, and take over as after a crash | The other servers are rebuilt too. It reuses the path that the fault tests exercise |

| A reader's proof that a missing segment is lost | Against |
|---|---|
| A timeout | Any value is too short for some outage |
| The active node seals an empty file in its place | A node that returns later with the only copy would delete that as stale |
| The log has a later snapshot | The change log must be flushed before a snapshot is uploaded, and not only before it is registered |

## Wrong guesses

- That the segment's own snapshot in the log is proof enough. A backup from before a takeover has it, and lacks the successor's segment, which is uploaded later.
- That an SQLSTATE class tells a server's failure from a refused statement. 55000, 58P01 and 53200 can be either, and only a repetition shows which.
- That a gap could be sealed at once. A clean stop before the next generation would then have erased the evidence.
- That every repeated failure should wait for `min_interval`. A full disk fails again within seconds without reading production, and would have stalled workers for 10 minutes.

## Not done

- A node that crashes, and whose log is then restored, does not upload its own longer copy before it takes over. The states from the crash to the reload are lost.
- A node that cannot reach production keeps the epoch. `status` names it, and the log waits.
- Removing one of a server's databases, or adding one, still reloads that server.
