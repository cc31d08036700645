# The worker's CPU per request

## The target and the roofline

The target is 15,000 compared requests per core-second of worker and interceptor: 66 µs each. The
benchmark's exchange is 1.7 KB, every response has a generated ID, and one request in five makes a
call. These costs are estimates:

| Part | µs per request, with a control |
|---|---|
| Two sends and two receives on loopback TCP. A send includes the receiver's softirq. | 22 |
| Parsing three JSON bodies. A generated ID defeats the byte comparison. | 15 |
| The calls of both sides, through the interceptor and back | 16 |
| zstd and postcard | 4 |
| Sum | 57 |

So the target needs a saturated worker that never sleeps between responses.

## Steps

Measured in turn on the same 50,000 captures, three times each, on a shared 32-vCPU VM at a load
average of 50 to 130. The load inflates every figure. Each cell has the three runs, sorted.

| Version | With a control | Without | Peak MiB, with a control |
|---|---|---|---|
| hyper's client, a task per request | 4,280, 4,901, 5,241 | 7,800, 7,923, 10,504 | 235 to 537 |
| Own HTTP/1.1 client on httparse | 4,708, 6,493, 6,934 | 8,726, 9,259, 9,523 | 200 to 357 |
| And long-lived executor tasks (current) | 6,038, 6,053, 6,134 | 8,532, 10,438, 10,570 | 134 to 180 |
| And mimalloc, preloaded | 6,839, 6,896, 7,530 | 10,504, 12,135, 13,297 | 186 to 234 |

- hyper's client needs a connection task, two channels and a header map for each request. Its
  replacement is one write and one read.
- Long-lived tasks were expected to remove the 5% that `memmove` spent on large futures. The gain is
  within the noise. They stay because the peak memory fell.
- mimalloc seemed to gain 14%.

On an idle VM of the same type, with 100,000 captures, and with the `mallopt` settings of
`journal/soak.md` added to the current version:

| Version | With a control | Without | Peak MiB, with a control |
|---|---|---|---|
| hyper's client, a task per request | 7,794, 7,849, 7,898 | 10,834, 11,223, 11,507 | 1,025 to 1,031 |
| Current | 9,680, 9,842, 10,131 | 14,005, 15,625, 16,233 | 499 to 519 |
| Current, with mimalloc | 9,746, 10,493, 10,810 | 13,812, 16,638, 18,018 | 443 to 446 |

There mimalloc gains about 6%, and the ranges overlap. It is not adopted: the allocator is shared
with the gateway and the agent, whose tail latency and locked memory would have to be measured again.
The target is met without a control and missed by a third with one. Of the 102 µs, the worker has 79
and the interceptors 22, which is 56 µs for each call.

## The buffer was the limit

On the [fleet](fleet.md), 24 workers compared 335,000/s with idle cores. A request stays in memory for
`call_window`, executed requests may fill three quarters of `buffer_bytes`, and each was counted as about 7 KB:
its decoded exchange and both sides' responses. 480 MiB / 5 s / 7 KB is 14,000/s for each worker, and 336,000/s
for 24.

| Option | Result |
|---|---|
| A larger buffer | Not built. The memory target is 1 GiB, and the need grows with the bodies. |
| Decide a match at once | Not built. A call or a row can still follow, and its evidence needs the request. |
| Always decode again at the end | Not built. It costs about 4 µs for every request. |
| **Keep the compressed record, and decode it again if there is a difference, a call or a row** | Chosen |

A side's body is kept as its difference from production's, since a generated ID makes most bodies unequal.
The same 24 workers then kept up with 400,000/s, and reached 1.0 to 1.1M/s while catching up. In the
benchmark, which is bound by CPU, this change alone cut the peak from 413 to 286 MiB and left the CPU time
within the noise.

## Sending in batches: no gain

Waking the services is 11% of the worker's time. With a yield between preparing a request and sending it,
all ready requests are sent in a row, so a service should wake once for several. On a loaded machine, without LTO:

| Version | With a control | Without |
|---|---|---|
| No yield | 5,665, 6,226, 6,896 | 10,080, 10,090, 10,449 |
| Yield | 5,503, 6,234, 6,234 | 9,460, 9,940, 10,060 |

It was dropped, and adopted later on the evidence of a profile.

## Against the baseline

Alternating on one 8-core VM, with the buffer change and before the last changes of
[comparison speed](comparison-speed.md):

| Version | With a control | Without | Peak MiB, with a control |
|---|---|---|---|
| f084288 | 7,524, 7,604, 7,782 | 11,547, 13,089, 13,227 | 396 to 416 |
| Then | 6,954, 7,309, 7,880 | 10,570, 11,148, 12,106 | 334 to 343 |

There is no gain in CPU, and probably a loss without a control. The checks that were added for correctness
were not measured one by one. A second VM of the same type gave f084288 only 3,832 and 6,518.

With those last changes (230e28e), on two other VMs:

| Version | With a control, VM 1 | VM 2 | Without, VM 1 | VM 2 |
|---|---|---|---|---|
| f084288 | 9,643, 10,660, 11,325 | 8,347, 8,665, 8,912 | 13,333, 15,576, 16,638 | 12,903, 13,550, 15,267 |
| 230e28e | 10,857, 11,467, 12,919 | 8,244, 8,319, 9,661 | 15,503, 15,923, 17,452 | 13,661, 14,124, 14,771 |

The loss is gone. Every pair of ranges overlaps, so no gain is shown.

## A flat profile

These shares are of the partition's thread with a control, from `perf` on a machine at a load average of 40 to 60,
without LTO. Identical runs there differed by 25%, so a change of a few percent shows only as a share.

| Stage | Share before | Least possible, µs | What bounds it |
|---|---|---|---|
| Read: log client, zstd, postcard | 8% | 3 | zstd at 1 GB/s |
| Replay: two sends, two receives, epoll | 20% | 16 | A loopback send runs the receiver's TCP stack |
| Replay: waking the services and interceptors | 10% | 0 | One interprocessor interrupt per send to an idle service |
| Rewrite and compare, calls included | 19% | 3 | One scan of each body |
| Commit | 1% | 0.5 | |
| Allocator, moves, timers and bookkeeping | The rest | 0 | Cache misses: each request's state is touched again 5 s later |

The least possible times are estimates. With about 12 µs for the calls in the interceptors, they sum to 35 µs, or
29,000 requests per core-second.

| Change | Its own gain |
|---|---|
| A monotonic queue for the oldest open start. Maintenance scanned all open requests five times a second. | 4.4% to under 0.1% of the profile |
| A yield before sending, so that ready requests go out in a row | Waking the services fell from 8.4% to 3.7%, and epoll rose from 1.5% to 2.3%. The earlier trial could not resolve that in totals. |
| Calls that equal the recordings modulo known IDs are not decoded. They were decoded on all sides twice. The echo's two calls are elided. An integer that cannot be an identifier gets no namespace. | See below |
| mimalloc, preloaded again | None: 5,257, 5,350 and 6,570 against 5,564, 5,707 and 6,811. `malloc` has 10% of the samples, probably because it is first to touch cold memory. |

With 1 MB responses and 260 KB in requests, calls and answers, the rewriter had 28% of the profile and decoding calls
22%. The third change and the suffix elision of [comparison speed](comparison-speed.md) were timed only together,
old and new side by side:

| Traffic | Before, with a control | After | Before, without | After |
|---|---|---|---|---|
| That traffic | 53, 56, 63 | 86, 89, 105 | 75, 83, 92 | 122, 136, 163 |
| 16 KB responses | 2,169, 3,048, 3,058 | 2,227, 3,144, 3,205 | 3,095, 3,663, 4,950 | 3,174, 4,115, 5,025 |

The 16 KB case was expected to be bound by its bytes. It is not: zstd and the byte comparison have 12% of it. The
benchmark's service needs longer than the worker for such a response, so the worker sleeps between requests and
runs each with cold caches. One hot session has the same cause, with two wake-ups and one sleep for each request.

The default benchmark, alternating on eight cores of the loaded machine, before and after all of these. No gain is
shown, since the load changed more than the code:

| Version | With a control | Without |
|---|---|---|
| Before | 6,877, 5,917, 4,426 | 10,204, 10,309, 7,225 |
| After | 9,049, 5,476, 5,010 | 12,077, 8,635, 8,554 |

On an idle VM, one run of a28c45d gave 10,245 with a control and 17,482 without. One of dac1b9d, which has later
correctness fixes and the proxy's response reader but none of these changes, gave 8,968 and 13,003. So those may have
cost more than these gained. An alternating run of the final code there timed out on both commits and gave no figure.

## Two stages

The two-stage worker (de146bc) against 2303358, in release builds, on 50,000 captures. The four benchmarks of a round
ran at the same time, on a shared 32-vCPU VM at a load average of 9 to 24. The slowest finished after the others.
Every run had the expected numbers of matches and mismatches.

| Version | Mismatches | With a control | Without | Seconds, with a control |
|---|---|---|---|---|
| 2303358 | 0 | 6,684, 6,868, 6,896 | 9,276, 9,784, 10,460 | 15 to 16 |
| de146bc | 0 | 5,359, 5,393, 5,446 | 8,210, 8,517, 9,259 | 16 |
| 2303358 | 526 | 6,640, 6,720, 6,729 | 9,505, 9,523, 10,869 | 15 to 16 |
| de146bc | 526 | 1,901, 1,952, 2,140 | 2,777, 3,176, 3,186 | 28 to 36 |

With a control, a run without mismatches lost 21%, or 38 µs of the worker's time for each request. A mismatch costs
about 32 ms of CPU in session replays, as much as 170 matches. Profiles of the partition's thread show these costs,
which explain only a part of the loss:

| Cost | Share | Build |
|---|---|---|
| `assign_contenders` scans all open windows every 50 ms for the oldest one in flight | 6% | Release |
| Reading `/proc`, probably to detect an idle sandbox | 4% without mismatches, 8% with | Development |

An alternating run on an idle VM, with 100,000 captures, gave no figure. Neither commit finished a replay within 170 s,
and the cause is unknown. The benchmark now prints the cluster's status each minute.

## A request with 10,000 calls

If no call equals a recording, each is compared with every unused recording, and those were parsed again for each call.
The recorder now keeps a request's features until their recording is used, up to 32 MiB. `select_route` also
matches a run of equal templates once. One run each, in a development build on a loaded machine, with the calls in
reverse order:

| Version | Extractions | Seconds |
|---|---|---|
| Without the cache | 50,014,998 | 39.1 |
| With it | At most 20,000 | 8.7 |

Both rows have the change to `select_route`, which was not timed alone. The 50 million comparisons remain. An inverted
index of the words would remove them, and was not built.

## What is left

- The interceptors wake for each call and for each answer. Batching those needs a deliberate delay, which would slow
  a serial session. It was not built.
- A higher `concurrency` would make batches longer, and row attribution more often ambiguous.
- io_uring would save only the system call entries, which are under 1%.
- While a session is rebuilt in a run with calls without context, each of its earlier requests costs one read of the
  log. That was not measured.
