# A run that retention has overtaken

## The problem

A purge that passes a partition's cursor counts the requests as `retention_expired` and ends the
attempt, since the overlays lack their writes. The next attempt started at the oldest capture. A log at
its retention limit purges about once a second, and sandboxes need several seconds, so every attempt
was overtaken before its first commit. The cursor differed each time, so the limit on attempts never
applied. A test with a retention of 10 s showed it. Any run that falls a whole retention behind had it.

## Options

| Option | Result |
|---|---|
| Hold retention back for open runs | A stuck run would fill the log's disks, and keep data past its stated age. |
| Keep the sandboxes across the purge | Every live session must then be checked for purged requests, in a second code path. |
| **Skip a margin before the next attempt** | Chosen, and the only one built. |

The first purge skips nothing, since it may be the only one. The margin is then 4 s, and doubles to at
most 10 minutes. The skipped requests are committed as `retention_expired` without a sandbox. Those that
are still retained are executed again, without verdicts, if their session continues.
