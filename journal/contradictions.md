# Contradictions between pages

A model that listed the product's promises at release 19d0f66c found 28 statements on which two pages, or two parts of one, disagreed.
Each was checked against the code. The stronger statement stays as the promise. Where the product falls short of it, that is an open bug with an ID, and
where one page was simply wrong, that page changed.

| # | The pages said | The code does | Outcome |
|---|---|---|---|
| 1 | A session sees each write once; the README says that it can lose them | The promise, with bugs | The promise stays. The README lists only open bugs there. |
| 2 | At most 1 ms, "p99 unchanged", and no bound in the README | Single rounds exceed it | The README and `log.md` state the bound. E1, E3 and E4 are open. |
| 3 | A replica that may have lost data does not vote; one without VMClock can | It can | The invariant stays. L1 is open ([why](restored-voter.md)). |
| 4 | Totals are exact; a run's `saved` can be an estimate, and may not reconcile | It estimates while the object store is down, and after captures are lost | The promise stays. The outage is PAGES-1. A lost object and `--trust-disk` are losses that P3 excludes. |
| 5 | `gateway_lost` is a bound; one case is "at least", and runs use the estimate | The larger of the lease and an extrapolation | `promises.md` says what a run shows. C1 and C2 are open. |
| 6 | Other shards keep replaying; without shard 0, remote workers get no changes | The latter | `log.md` says so. The wait is LIMIT-11. |
| 7 | A lease ends after 20 s, or after 16,384 requests | The later of the two | `operations.md` and `log.md` were wrong. |
| 8 | `apply --disable` takes 1 s; `CPUWeight=idle` delays it | The control thread avoids `SCHED_IDLE`, but not its control group's weight | The promise stays: PAGES-2. Without that weight, the agent competes with the gateway, and P1 ranks higher. |
| 9 | A gateway host needs 150 MiB; the parts total 155 to 180 | The parts' limits | `operations.md` says 200 MiB, with the sum. |
| 10 | `[capture]` takes effect with `apply`; `allow_swap` does not | An agent must check swap before it has any data | `configuration.md` names the exception. |
| 11 | Rows come in production's order; that order depends on other branches | The snapshot's rows keep their order, and a later version of a row goes where there is space | `branches.md` limits its statement to those versions. |
| 12 | A session stays on one pair; a private route runs in other processes | It repeats the session there, which restores its memory | The promise holds: `replay/private_route_has_session_memory.py`. `database.md` was wrong. |
| 13 | P4 omits the exceptions of 4,096 rows, truncation and large objects | Those were fixed, up to 128 MiB and 16 MiB | P4 gets no exception. The rest is LIMIT-7. Another writer's later value replaces a session's in production too. |
| 14 | 15 minutes or 15 s of history for a session's added column | The 15 minutes were removed | `sessions.md` says that the 15 s apply. |
| 15 | `export` checks that the control reproduces the sessions; a test allows those that it did not | It counts and marks them, and requires a verdict for all others | `test-files.md` says so. Refusing the export would lose a finding for one unrelated request of its session. |
| 16 | A test makes no race check, but has the gate | Only a planned check that was skipped fails the gate | `test-files.md` says so. |
| 17 | A race check delays no verdict; it uses the spare pairs | One check at a time holds one | The promise stays: PAGES-3. A pair of its own would cost two more copies of the service in every partition. |
| 18 | `budget` fails the gate; the gate's conditions omit it | Only runs of aca739b5 and earlier have it | Fixed: every such run fails the gate, which `reports.md` says. |
| 19 | The limit of 16 MiB applies to every transaction, or to private databases | To logical decoding, which only private databases use | `comparison.md` was wrong. |
| 20 | `scan` tells cards from tokens; it can report an ID | A token has a keyed check value. A kept number with a card's prefix and checksum cannot be told from a card. | `masking.md` says "a find", and which names are exempt. |
| 21 | Unmasked data is only in memory; the trial and `calibrate` put it on disk | On disk, until the step ends | The promise stays: PAGES-4. |
| 22 | No sensitive field is saved; the known issues list some | The promise, with bugs | `masking.md` calls them bugs. |
| 23 | Every refused destination is listed; only 4,096 are | Every attempt is counted, and fails the gate | `sandbox.md` says that, which is what P2 promises. |
| 24 | Each refusal is a mismatch; a wrongly matched call never is | A 501 from a declared origin is compared as a call | `sandbox.md` separates the two. |
| 25 | No limit affects a user's call; the proxy ends a silent stream | It does so with copying off too | `grpc.md` separates the limits of copies from the proxy's timeout. |
| 26 | All three protocols are replayed; a binary Connect call over `GET` is not | Its message was tokenized as text | Fixed, unless the message is compressed ([PAGES-5](bugs/pages-5-binary-connect-query.md)). |
| 27 | Every password is redacted; a rule can keep one | A draft redacts by name, and `policy check` fails on such a rule | `setup.md` says so. |
| 28 | Only the decisions are stored unmasked; a draft keeps more | It also keeps typed keys, amounts and times | The tutorial tells the reader to review those too. |
