# Telling a stopped job from one that is out of phase

## Problem

A job that had run on the control alone was repeated on spare pairs, and forgotten if they agreed. A thread that dies is missing only in the processes that had its cause, so a dead outbox
worker passed the gate (ENGINE-3). But one-sided runs are common for a correct candidate too: a job with a period above `call_window` fires in different executions on each side, on states that
may have no work for it, and a job may take a random path.

## Options

Only the last was built. The probabilities are calculated, not measured.

| Option | Why not, or what it costs |
|---|---|
| Count every one-sided run | Any job with a long period fails its own version. |
| Count three in a row on one side | A rare random path does that in a quarter of its first three occurrences. |
| Require about 40 in a row | Safe for a week of chance, but a short run never has that many. |
| Observe the same pair without a request | A worker that remembers its rows does nothing the second time, on either side. |
| Let only the candidate wait for the job | Its clock moves up to 2 minutes ahead, so its caches expire and its rare jobs fire alone from then on. |
| **Count absences for each pair, let both sides wait, and check other processes** | Up to 24 windows after a third absence, and three executions for a confirmation |

## The rule

1. Each pair counts the executions in which the control has run a known job since the candidate last did. Every execution counts, also one that is discarded later.
2. At three, both sides get further windows on the same branches, until the candidate runs it or 24 have passed. That rules out the phase.
3. Other processes of the candidate must then run it three times out of three on that input. That rules out a rare path.
4. An absence that ends shows what chance explains. The next one must be twice as long, plus three, so the chance of a false finding does not grow with the run's length.

A job that stops on the control alone is no fault of the candidate, and is not counted.
