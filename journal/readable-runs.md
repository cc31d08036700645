# Progress, replays of mismatches, and the sign-off report

A tester (a model) used the UI in Chromium. A clean replay was a red "FAILED" until it ended, "311 s lag" was shown 16 s before the end, and
the sign-off of three findings printed on 19 pages (22 when measured again). All times below are from development builds on two cores,
at a load average of about 100.

## Progress

The controller computes it from the shard statuses that it reads anyway, so `run start --wait` no longer fetches a whole report five times a second.

| Option for "done" | Result |
|---|---|
| The cursor's share of the time range | Not built: traffic is uneven, and the slowest partition decides. |
| The workers' counts of settled requests | Not built: they go back after a failover, and disagree with the ledger. |
| Committed outcomes over saved requests | Chosen. The workers' counts only say that later results wait for one request, and that the partition is not stalled. |

The rate is that of the last minute. In a run of 60,000 requests, the estimate was 129 s at 27% and 59 s at 52%, when about 100 s and 70 s remained.
It is too long for a replay of mismatches, which starts with its confirmations: 5 minutes at 1%, with 17 s left.

The verdict delay has two histograms of one type. The summary's covers the run and survives a failover, but `status` must not read
summaries, and a week's histogram hides the last hour. So heartbeats carry the last one to two minutes.

## Replaying mismatches

Each partition reads the earlier run's verdicts on its slots, and drops other sessions as `not_selected`, so the ledger still balances.
A list of sessions in the run would have been unbounded in the controller's state and in every heartbeat's answer. 800 mismatches among 60,000
requests took 23 s, against about 160 s for the live run, which shared its cores with the load generator for 49 s. Every record is still read; looking up only the selected sessions would be faster.

The UI's method names stored runs, not a `RunSpec`. Otherwise a controller's certificate could start any program on the workers, and the
controller would need the masking key for a service's environment.

## Sign-off

The demo's three findings now print on three pages. Masked values are found by walking the example with the policy, since only a card's token
can be recognized by itself. An acknowledgement of untested inputs was rejected: the demo has one, so its own version would fail by default.

One capture still showed two addresses. The first guess was that the row had been tokenized again, and a test of that guess failed. It was the
request: a labelled JSON value is scrubbed word by word, and words under 8 bytes were not looked up in the capture. They now are, with their context.

## Large runs

With 60,000 verdicts, 1,000 routes and 1,000 groups, `report` took 0.10 to 0.26 s, a run's page 0.09 to 0.18 s, and a search without a result 0.44 to 0.53 s.
The list of runs was the only page that grew with use, since it built every run's report on each reload: 0.30 to 0.45 s for eight runs. It now keeps the results of ended runs, which was not timed.
The page of a replay also had 1,000 rows of changes before its findings, and `(other)` joined 40 routes into one finding and headed it.
