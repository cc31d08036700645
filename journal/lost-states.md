# Verdicts without production's state, and readers that are ahead of the log

## The problem

Ten of the 13 finds OPERATOR-1 to 13 ended in the same way. The change log ended or stalled, requests ran on earlier rows, regressions matched, and the gate passed. The gate never read a
verdict's `Stage`, and a stall even gave the stage `point_in_time`. So each new cause of an ended log was a new way to pass the gate.

## The gate

| Option | Result |
|---|---|
| Make those verdicts `inconclusive` | Rejected. A mismatch on earlier rows is still a regression, and runs without a change log rely on the same executions |
| Fail a run that has both `point_in_time` and `session` verdicts | Rejected. In OPERATOR-12, no verdict has production's state |
| A counter in `RouteSummary` | Rejected. The summary is positional, so each earlier version would need its own copy of the struct |
| A stage `lost_state`, for a generation with a change log that has ended or stalled | Built first. It failed a correct candidate after a pause of 30 s (`failover/patches_lost_at_change_log_stall.py`), whose states were not lost |
| That stage for an end, and `stalled` for a stall | Built second. A stall that began within a run let a regression pass (STALL-1) |
| Excuse a stall if the log has continued | Rejected. The verdicts of the stall are no better for that |
| Neither counts, but a request that read no row is not `stalled` | Chosen. Its verdict is the same on any state. The script above passes, because its requests during the pause only insert |

A generation that was copied, as after a failed load, has no change log and gives `session`. In a run that also has a followed one, those verdicts count as lost too. The summary does not say how many of
them are inconclusive, so the gate takes the lower bound. A request that a migrated schema sends to the snapshot is not lost: production's state exists.

## Readers that are ahead

A worker on the snapshot node's machine reads up to 200 ms that are not durable. A successor repeats them, and the reader skips them by count.

| Option | Result |
|---|---|
| Skip by WAL position, in a new record | Rejected. If the successor omits a transaction, the two sides' readers could still number their states differently |
| Read only durable bytes | Rejected. It delays every verdict by an upload, and a reader can still pass the last checkpoint |
| Upload the local copy before a takeover | Chosen for the same machine. It also keeps the states that a restored log lacks |
| Accept a successor's migration unless it drops a table, and compare the repeated transactions' sizes | Chosen for other machines |

None of these was timed.
