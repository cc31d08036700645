# What the release gate does about effects that nobody compared

## Problem

The gate looked at mismatches, the candidate's refusals and coverage. Everything else passed in silence or with a line under
"Untested": a migration that dropped a table, rows without an owner, traffic to Redis or Kafka in the sandbox. In the UI,
accepting "POST /v1/charges repeated" also accepted every wrong amount inside that call, because the form created an ordinary
`accept` rule, and a rule covers everything inside its field.

## Decisions

**Every uncompared effect fails, on either side.** Excusing an effect that the control has too was considered and rejected: both
sides writing to the same table says nothing about what they wrote. For the same reason the control's refusals now count. A call
that only the control attempts is one that the candidate has lost.

**The pasted waiver has an empty reason**, which the configuration refuses. A placeholder text would end up in sign-off reports.

**An acceptance is a type of its own**, not a rule. Routes and fields can contain `*`, so no pattern is exact. Its key is route,
channel, field and kind; the old key included the reason, so accepting twice and revoking once left it accepted. Rules keep their
documented meaning, and gain an optional `kind`.

**The summary has its own format version.** It is embedded in both log entries and checkpoints. Copying those two structures for
version 1 would have needed a copy again at each change to them. Version 1 begins with the number of matches, so `u64::MAX` in that
position marks a versioned summary.

## What a migration did to data

| Option | Why not, or why |
|---|---|
| Checksums of every table before and after | Reads the whole snapshot twice on every worker. |
| `pg_stat_user_tables` | Free, but counts rolled-back work and updates that change nothing, so an idempotent seed would fail the gate. |
| The worker's `ChangeStream` | Stops counting at 16 MiB per transaction, and an idle stream can block `CREATE INDEX CONCURRENTLY`. |
| A temporary slot, decoded after the migration (chosen) | Exact, and holds no snapshot. It retains the migration's WAL, and decoding is proportional to the changed rows. |

The options were weighed from PostgreSQL's behavior, not timed. Decoding omits rewrites, such as `ALTER COLUMN ... USING price * 100`,
so the catalog comparison includes each table's file node. Objects are keyed by name and not by OID, because tools drop and
recreate unchanged views. A list of history tables is needed, since otherwise no migration by any tool would be additive.

The first DDL test passed on the newest PostgreSQL and found nothing on 15: there, `skip-empty-xacts` omits the commit of a
transaction that has only logical messages. The shadow stream now turns that option off.

## Concurrency regressions

Requests in which both sides, or neither, had an unreproduced difference say nothing about which is worse, so the test is a sign
test on the rest. At p < 10⁻⁶, 1,000 routes give a false alarm in up to 1 run of 1,000, and the least evidence is 20 to 0. At 10⁻⁷ it
is 1 in 10,000 for 24 to 0. Four more requests are cheap, and bursts make the trials less independent than the test assumes, so the
level is 10⁻⁷. With 1,000 on the control's side, 1,150 passes and 1,300 fails.

## More than 1,024 routes

Each shard kept its own first 1,024 routes, so a route could be counted on one shard and not on another. Latency histograms are what
makes a route large. Counts are now kept for 32,768 routes, and details for 1,024; such a summary encodes to under 4 MiB. Past that, the
gate says that it cannot know the coverage, instead of reporting routes without verdicts.
