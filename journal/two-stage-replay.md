# Suspects are executed again, alone, on production's state and time

Commit 2303358 is the last release, and 20049cf's parent the last commit, with the machinery that this replaced: scores that
attributed rows and calls, pacing, race detection, live tables, delay reports, and noise recognized by its shape.
[row-attribution](row-attribution.md), [calls-without-context](calls-without-context.md), [live-tables](live-tables.md),
[background-tasks](background-tasks.md), [interceptor-delays](interceptor-delays.md) and
[wall-clock-steps](wall-clock-steps.md) describe it.

## The problem

A sandbox had a snapshot and the writes of replayed requests. That is production's state only if nobody else writes a
customer's rows, which was true of our own workloads and of nothing else.

| Workload | Result at 2303358 |
|---|---|
| A small marketplace against itself, 5,670 requests | 63% to 64% matched, with 0, 18 and 78 false mismatches in three runs |
| Its regressions that need another actor's write | 0 of 531 found |
| `delivery` | 24% to 25% correct, 180 to 235 false mismatches, 7 regressions never found |
| Vendure against itself | 76% matched, with 10 false mismatches |

## Options

| Option | Outcome |
|---|---|
| More rules in the scoring | Rejected. Each rule had fixed one workload, and the state was still wrong. |
| Only lanes | Rejected. It saves about a fifth of the cores by estimate, but sees no race and no state in memory. |
| Production's change log in place of the control | Rejected. The log has other writers' rows, so an omitted write passes: 492 of 492 in a prototype. |
| Batches that are bisected on a difference | Not built. The prototype needed 2.0 to 6.5 executions per request, and patches in batches were untested. |
| A branch of the overlay for each time slice | Not built. It is the only layout that is estimated to scale to 20,000 requests/s, but slices cannot pass patches on. |
| Lanes that only go forward | Rejected. The search needs earlier states, and the log's old values reverse a transaction as cheaply as an undo. |
| A third instance that measures noise | Rejected. Repeating the control shows the same, and costs nothing for matches. |
| **Two stages** | Chosen. The concurrent replay can only say `match`, so none of its guesses can blame the candidate. |

## What the prototype got wrong, and the remedies

| Variant | Result | Remedy |
|---|---|---|
| Accept any state with production's response | With commit times 5 or 20 ms early, 116 or 471 false matches of 492: the idempotent checkout returned its stored response | The control's transactions must be production's next ones |
| Forget the candidate's own writes | 1,476 false matches of 1,476, where it misread its new column | Patches |
| Patch whole rows | 1,564 false mismatches, because that reverted other actors' later writes | Patch columns |

## Wrong guesses while building it

- **Backoff counted attempts in flight.** Eight lanes used up the free attempts before any had returned. Recall on the
  marketplace was 159 of 164 and 70 of 112, and is 536 of 536 since only failures count. Long waits do count in flight, because a batch plans them all at once.
- **A poller was a request's late effect.** It caused false mismatches and failed undos. Jobs are now found by watching a
  restarted service that gets no request.
- **A job's effect was the request's if they shared an identifier.** The outbox row names the order, and on a loaded host
  the poller ran in flight in all eight rounds: one false mismatch and four inconclusive verdicts in 3,031. The exception is gone.
- **The closest state was the one with the fewest differing fields.** Before its random values were measured, a checkout
  differed in five fields on the right state, and only in the missing charge after its own commit. Half of the checkouts were
  inconclusive. A missing call now outweighs any values, and a write is measured before a stored response is accepted.
- **A lane is always worth trying.** `pantry` stores the hash of its session token, so no masked cookie finds its row. Each lane
  spent 20 s on restarts to explain a 401, and on 8 cores 81% of the verdicts were `budget`. Another status is no longer
  measured, and a route backs off from lanes that do not reproduce it.
- **Noise is known before effects are paired.** The concurrent replay is half a minute ahead of the first measurement, so all
  of its first transactions stayed unpaired. They are paired again when the profile grows.
- **A sample of matches can be skipped under lag.** After a sample had found a wrong late row, a live run that lagged passed 7
  more. Such a route's requests are now suspects.
- **A request is complete one call window after its response.** After a worker's pause, its rows had only just been read and had
  no contenders yet. The promise check found three wrong rows that were matches in 29,254 requests; this is the likely cause.
- **A value that production has must have varied.** Production had no such cookie at all, and two of Vendure's requests
  were false mismatches.
- **A noisy field needs five restarts.** A choice among five values was undersampled, so it takes twelve.
- **`unitPriceWithTax` looks random.** It became the key `{}`, and stale prices were blamed on masking.
- **Any differing serial is a new key.** The token of `INV-103` was `YBB-126`, so order 126 became an older order, and a token
  learned from that response gave a false mismatch. Digits in a text are no key if the control's value is already known.
- **The newest 32 tokens with separators are enough.** A long session learned that many URLs, and lost its access token. With
  both fixes, `pantry` against itself went from 68% to 100%.
- **Every route that a sample caught is suspect.** Without lanes, that sent whole routes to session replays, and the promise check
  timed out. It now holds only with lanes.
- **Waiting for a recorded late call measures the settle time.** It did not, so the task's rows had no contender. Seven of 34 wrong late
  rows were matches in a lagging run, and one of 30 and one of 24 after the fix.

## Still wrong

A live run that lags stops sampling matches, and then passes `undefined-undefined` in place of a random token (3 of 13). A retry that
overtakes its request is executed in a lane before that request's patches exist (2 to 7 in 6,000 requests). Ordering a session's
suspects by their start would fix the second. Session replays of a partition run one after the other, which limits `pantry` and
every run without a change log.

## Costs

A round of `delivery` takes 20 to 60 ms. The tail is in measurements that a partition makes once: on a loaded machine, 10 to
20 s to start a lane or to confirm a field's first mismatch, and 2 minutes for Vendure, which takes 10 s to start.
A later run measures again. Storing the profile would remove that, but a stored profile can outlive the behaviour that it excuses.

`replay` shrank from 10,704 lines to about 10,000, and `diff` grew from 6,154 to about 7,200, so the result is not smaller.
The rows come from one concrete type, and there is no `Store` trait, because a second store does not exist yet.
