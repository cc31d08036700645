# Where the time goes, on a fleet

## Questions

They were written before the machines were started.

| | Question | Why one machine cannot answer it | Smallest fleet |
|---|---|---|---|
| A | How near to 20,000 verdicts/s does the checkout's replay get, and what do its workers spend their time on? | A verdict costs 4 to 6 ms of CPU time. Each worker also applies the whole change log, and each partition reads every other's commits, so those costs appear only with many. | 24 workers of 8 cores: 192 cores are 9.6 ms for each of 20,000 verdicts/s |
| B | At 400,000 requests/s through 300 gateways, how long is the tail of the capture and of the replay? Do [moves off slow workers and longer reads](partition-scaling.md) remove the minutes that [the last run](fleet-runs.md#b-300-gateways) lost? | The tail comes from hosts of unequal speed. | That of the last run, so that the two compare |
