# What a patch holds

## Problem

A patch guessed what the writes meant, and gave up on what it could not hold. The scripts showed a correct candidate that was blamed, or a session that lost its writes. Only the
options in bold were built. The others were rejected by reasoning, and nothing was timed.

## Counters (ENGINE-19, PROMISE-1)

The rule said that a patch "stores an increment only where the writes show one". The writes of one request never do: an enum that goes from 1 to 2 and to 5 has the same row images as a
counter, and the right value after another writer is 3 for one and 6 for the other. The corrected rule is that an execution on another old value must show it.

| Option | Result |
|---|---|
| Compare a route's writes: equal steps from different old values | It cannot decide the first requests, or any if all rows start at one value. |
| Look for `column = column + ...` in the statement | It misses an ORM that writes back what it has read, a function, and every private database. A reported statement is also cut at 320 bytes. |
| **Execute again with the old value plus 1, or minus 1 if that is refused** | The 15 reads of the enum match. So do the 10 of a counter at the limit of its `CHECK`, half of which are written back by the service. |

Each column is tested alone, since a moved enum can change the path that writes a counter. Writes without a change log are never increments, because their base does not change.

## Size and truncations (LIMIT-7)

| Option for a truncation | Result |
|---|---|
| An operation that empties the table | It is exact only if production never writes the table. Otherwise it hides other writers' later rows, and the session's own equal ones. |
| A trigger that deletes the rows first, so that they are decoded | It changes what is compared, and a large table would become `unverified_rows`. |
| **Read the former rows on a spare pair, and record their deletes** | Nothing else needs to know about truncations, and the logged format is unchanged. Its size is that of the table. |

A truncation that production has made too needs no rows. It only ends the table's differences, which it did not do before.

A large object is kept under its side's OID and under production's, since the row that refers to it can have either.

## Added triggers (SQL-3)

| Option | Result |
|---|---|
| Mark the rows that a trigger writes, and omit them | A write that only the candidate makes, or makes differently, would lose its effects. An existing trigger can share its function with an added one. |
| Record what the applier's triggers write | It needs a further trigger on every table, and the applier's keys differ between workers. |
| **Apply production's transaction to a spare branch, and subtract what that writes** | It covers cascades too. A row with a generated key is found by its other values. |

## Values from sequences (SQL-20, PROMISE-2)

| Option | Result |
|---|---|
| Derive the offset from the request's time | It needs no state, but a new sequence would return values of ten digits, which overflow a formatted number. |
| A distant range for each partition | `ORDER BY id` would sort by partition. |
| **Reserve offsets for each execution, from alternating blocks** | Values stay small, and a request that has imported another partition's rows draws higher ones. Routes that share no drawn value keep their offsets. |

## Wrong guesses

The first version of the fix for FAULT-2 took each transaction that the change log lacks for one that had failed in production. A log that has stopped lacks committed ones too, so the rule
does not apply there.

The first version of the fix for PROMISE-3 took a patched row for unknown after any write of production that no request had been executed for. In the short accuracy test other services
update each order, so 18 of 42 misreads of an added column became `not_reproduced`. Only an update of the same columns as one with which the candidate has written an added column counts now.
