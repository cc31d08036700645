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

It was dropped.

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

## What is left

The target is missed with a control. Of the worker's time, 40% is the kernel: 30% sending on loopback, which
includes the receiver's softirq and its wake-up. The allocator has 9%, zstd 5% and `memmove` 4%. No other function
exceeds 2%. The kernel's part and the interceptors together are most of the target's 66 µs.

Not tried: io_uring, to batch the sends and receives. Comparing modulo known IDs before parsing is in
[comparison-speed.md](comparison-speed.md).
