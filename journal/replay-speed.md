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

## What is left

On the loaded machine with mimalloc, the profile is 43% kernel, 13% comparison, 8% allocator, 7% the worker's own code, 6%
Tokio and 5% zstd. No user-space function exceeds 6%. Context switches and wake-ups alone are 17%.
The busiest customer has 5.6% of the requests and runs serially, so on a loaded machine the worker
sleeps after nearly every response and wakes with cold caches.

Not tried: io_uring, to batch the sends and receives. Comparing modulo known IDs before parsing is in
[comparison-speed.md](comparison-speed.md).
