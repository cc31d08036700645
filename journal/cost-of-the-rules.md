# What the rules on evidence, states and sessions cost

The fixes for [evidence](evidence.md), [verified states](state-verification.md), [own values](own-values.md), [patches](patches.md) and [restoration](restoration.md) were timed together.
The method is that of [the first table](where-time-goes.md): release builds, 32 idle cores, default settings, and three alternating runs. *Before* is 18e141cc. *After* is abea4461 for
`checkout` and `orders`, with 20 s of traffic, and 26f2ca36 for `delivery`, with 30 s and a timeout of 110 s.

| Workload | Correct verdicts/s | CPU ratio | Requests without a correct verdict |
|---|---|---|---|
| `checkout`, before | 1,642; 1,831; 1,744 | 10.8; 9.8; 9.3 | 0 of 58,834 in each run |
| `checkout`, after | 1,299; 1,205; 1,306 | 10.5; 11.6; 11.5 | The same |
| `orders`, before | 906; 886; 908 | 11.5; 13.5; 12.8 | 6; 4; 4 of 39,546, all inconclusive |
| `orders`, after | 817; 815; 795 | 14.2; 13.8; 14.4 | 0 in each run |
| `delivery`, before | 10.8; 9.2; 11.7 | 164; 196; 168 | 80%; 84%; 78%, at the timeout |
| `delivery`, after | 10.3; 8.9; 12.3 | 177; 189; 152 | 81%; 84%; 78% |

No run had a false verdict.

- **`checkout` is 26% slower at the median.** It ends after 45 to 49 s instead of 32 to 36 s. Its counts of first executions, rounds and race trials are the same, and first
  executions take 185 to 203 s instead of 167 to 183 s in all. So most of the loss is probably a wait, which these runs did not print. It uses a copied snapshot, where
  differences are now logged and read too, so that is the first place to look.
- **`orders` is 10% slower.** It has about 750 executions for searches, which were not among its six largest kinds of work before. Its inconclusive verdicts are gone.
- `delivery` is unchanged within its spread.
- None of the six runs of `checkout` stalled, so they neither confirm nor refute the fix of [HELD-1](bugs/held-1-cost-confirmation.md).

No single change was timed. Each bug's file has its count of executions.
