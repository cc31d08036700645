# Exports, reports and pages

**Problem.** `capture export` took 7 to 9 s for 40,000 requests, `report --format jsonl --verdicts-only` 141 s for 10M
verdicts, and a page up to 4.5 s. Nothing had been run at 100M verdicts.

Five of the export's seconds were no work. It ends at the present by default, so it waits for `closing_lag`. The
benchmark now passes `--to`.

| Cause, from `perf` | Change |
|---|---|
| Each line was built as a JSON tree, formatted to a string and copied: 40% of all samples | Structs that borrow, serialized into one buffer |
| `hex::encode` collected characters into a string: 7% | A buffer on the stack |
| One thread read, formatted and wrote 8 KiB at a time | Four batches are formatted on other threads, and each is one write |
| The gate searched all groups for each route: 60% of building a report | One pass |
| A latency histogram was a B-tree. The log decodes 3,000 with each commit that a page reads. | A sorted vector, with the same stored bytes |

The first three were timed only together, and so were the last two. The machine had a load average of 30 to 60 before
and 60 to 90 after, and the builds had no LTO.

| Reader | Before, 10M | After, 10M | Before, 100M | After, 100M |
|---|---|---|---|---|
| Verdict lines, s | 48 | 15, 23 | 514 | 176 |
| Their peak memory, MiB | 45 | 147 | 46 | 182 |
| Report in four formats, s | 0.56 to 0.80 | 0.21 to 0.42 | 0.52 to 0.75 | 0.26 to 0.96 |
| Overview page, s | 0.62 to 0.71 | 0.32 to 0.38 | 0.84 to 0.90 | 0.36 to 0.43 |
| Difference page, s | 1.3 to 1.4 | 1.0 to 1.4 | 2.2 to 2.5 | 0.75 to 1.0 |

For about 40,000 requests, the export went from 1.2 to 1.4 s to 0.32 to 0.34 s, and lines with requests from 0.69 to
0.82 s to 0.26 to 0.30 s.

The price is the memory of four pages and their text. A batch of captures is cut by decoded size, since a 4 MiB chunk
can decode to gigabytes.

The roofline of the verdict lines is the pipe: 240 bytes each at about 2 GB/s, or 12 s for 100M. In the last profile the
process got one core in all. The reading thread had 18% of its time, so four idle cores should give about three times
the rate. That was not measured.
