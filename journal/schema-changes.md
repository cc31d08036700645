# Following production's changes of its schema

## Problem

Any DDL ended the change log and read all of production again, even a new partition of an unused table (ENDURANCE-2). Daily partitions made that a daily event.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Against |
|---|---|
| An event trigger in production that emits each statement | The follower creates nothing in production besides its slot, and a statement depends on its session's settings |
| Load a second follower while the first keeps going | It still reads everything, needs a second slot and disk, and the first must tolerate the new rows anyway |
| Replay the DDL on the workers' servers | Past states of a branch have no past catalog, and the DDL's locks would wait for executors |
| Compare two dumps entry by entry, and run the difference on the follower only | It sees only the result of the DDL, and sees it later than the stream's position |

## The catalog is ahead of the stream

A step is accepted only if it is also right for the rows that the stream has yet to deliver. Everything else diverges, as before.

| Hazard | Rule |
|---|---|
| Earlier rows lack a new column | They get the masked `attmissingval`, which is also what the existing rows get |
| A rename looks like a drop and an addition | A new column needs a higher number than every old one, and a table keeps its OID's name |
| A table was filled under another name, or an earlier one had its name | Until the stream passes the dump's position, an unknown name and a transaction older than the table's creator both diverge |
| A table was rewritten before it was first seen | Its file node must equal its OID |
| Rows of a name were skipped, and the name returns | Skipped and dropped names are remembered |

`pg_dump` creates a partition, attaches it, and then creates its indexes. On a parent that already has indexes, the attachment would create others, so the attachments run last.

## Workers

A reader removes the tables and columns that its generation lacks. New partitions need a place, so a state server adds a default partition when it starts. That would
hide a migration that loses a partition, so it is left out when the migration has altered or removed anything.

A dropped partition's rows are logged as deletions, up to 100,000. Leaving them visible was rejected, because a verdict would rest on a state that production never had.
A truncation of the partition cannot be logged, since its rows may be in the default partition.

## Not done

Renames still reload the server. [Deferred steps](deferred-steps.md) later replaced the rule that each step must be right at once. A larger dropped partition ends the log until the next cut.
