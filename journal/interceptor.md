# Where calls are matched

## Problem

The interceptor runs inside the sandbox, where it cannot dial out. The recordings, the ID mappings and
the key are in the worker. An answer may cost 50 µs of CPU.

## Push or pull

Only pull was built. The choice was made by counting messages, and [push's best case](#what-a-serial-call-can-cost)
was measured later.

| | Push recordings before each request | **Forward each call to the worker** |
|---|---|---|
| Messages for a request without calls | 2 | 0 |
| Messages per call | 0 | 2 |
| A call that overtakes its recordings | Needs a barrier | Cannot happen |
| Echoing an ID that the call itself introduces | Needs the key in the sandbox | Done in the worker |
| Recordings inside the sandbox | All open requests' | One answer at a time |

Most requests make no call, so pull sends fewer messages too. A stalled interceptor would make the
candidate time out: see [interceptor-delays.md](interceptor-delays.md).

## Cost

The roofline is a C program that makes the same system calls with the same sizes and parses nothing.
One call at a time, it costs 26 to 30 µs: 17 to 20 in the relay and 8 to 10 in the worker. The largest
single item in our profile is the kernel's wake-up path. All figures come from a 32-core virtual machine
with a load average between 55 and 130, which inflates them.

`strace` showed a third `epoll_wait` for some calls. tokio polls a unix stream for writability, and each
read by the peer raises an edge. Polling only for readability removes that wake-up. Alternating old and
new, in µs per call for interceptor and worker together:

| | Old | New |
|---|---|---|
| HTTP/1.1, one at a time | 66, 62, 62 | 54, 61, 49 |
| HTTP/1.1 over TLS, one at a time | 60, 58, 93 | 60, 58, 46 |
| HTTP/2 over TLS, one at a time | 97, 77, 98 | 94, 83, 82 |
| HTTP/1.1, 16 connections | 34, 31, 42 | 31, 32, 47 |
| HTTP/1.1 over TLS, 16 connections | 51, 36, 43 | 51, 52, 48 |
| HTTP/2 over TLS, 16 streams | 51, 44, 42 | 54, 51, 50 |

The gain is smaller than the noise. We had guessed that allocation or header conversion would stand
out. They do not: the kernel has 52% of the interceptor's samples, and no function in user space has
more than 2.1%. Under concurrency, frames share a write, and the worker's part falls from 14 to 7 µs.
One HTTP/2 call at a time clearly misses the target, and the other cases are within the noise of it.

A later profile of a release build, one HTTP/1.1 call at a time, had 66% of the interceptor's samples in
the kernel and 32% in the context switch alone. Per call it makes two `epoll_wait`, three reads and two
writes. One of those reads only returns `EAGAIN`, because tokio's pipe reader does not take a short read
as the end. It is removed: see below.

## Undeclared hosts

Answering NXDOMAIN is the honest refusal, but a DNS query names no request. So in a run each unknown
name gets an address that leads to the interceptor, which reads the call's baggage and then refuses it.
A literal address is still refused by the kernel: accepting those too would make `connect` succeed
everywhere, and a user who tests the sandbox could not tell that from an escape.

The kernel's counters have no times, and reading them runs `nft`, which takes milliseconds. So the
reject rule also logs each packet to a netlink socket that the interceptor reads. The counters stay
authoritative, since a log can overflow. We first let such a refusal make a mismatch, and dropped that
before running it: a metrics datagram that production sends too would fail every request of a run
without a control.

## Rejected certificates

Counting every failed handshake was wrong in both directions. A client that checks the certificate
after the handshake, as Node.js did in one of three configurations that we tried, was missed. A call
that is cancelled during its handshake would have failed the release gate. An alert now always counts,
and a silent disconnect counts only until some client has trusted that origin.

## Similarity

Recordings are ranked by the number of words, and of pairs of adjacent words, that they share with the
call. Words alone cannot tell `{"a":1,"b":2}` from `{"a":2,"b":1}`. A ratio such as Jaccard's was
rejected, because a nonce that splits into more words lowers it and reorders retries; a count ignores
what is not shared.

The first matcher for calls without baggage compared each call with the whole pool, which was quadratic,
and required an identifier that exactly one recording had. The busiest customers, who always have
several recordings in the pool, got no answers. Its successors are in
[calls-without-context.md](calls-without-context.md).

## An idle machine costs more per serial call

At load averages of 55 to 115, a serial call cost 48 to 94 µs. On a nearly idle machine, and with the timing of each
call added, it costs 171 to 213 µs, while concurrent calls went only from 31 to 54 µs to 41 to 60.

## What a serial call can cost

We had guessed that every hop wakes an idle virtual CPU. `experiments/interceptor/roofline.c` confirms it. These are µs of
CPU per call for server and worker together, in three alternating runs, with other CPUs of the machine under load:

| Bare C program | 8 idle CPUs | 1 CPU, client included |
|---|---|---|
| The server answers alone | 38, 39, 36 | 9, 9, 9 |
| It asks a worker | 124, 113, 113 | 26, 24, 21 |
| It asks a worker, and the two are pinned to one CPU | 59, 48, 54 | |

Each sleep and wake across idle CPUs costs about 30 µs. In our profile that is the two kernel functions in which the
wake-up is sent (26%) and received (23%). Pipes in place of the socket made no difference beyond the noise.

| Change, for HTTP/1.1 one call at a time | Idle CPUs | 1 CPU | Kept |
|---|---|---|---|
| Read the channel without zeroing and without a second read | 159, 152, 140 to 147, 137, 142 | 49, 50, 49, 59 to 46, 47, 45, 59 | Yes |
| The same, measured again with four benchmarks side by side | | 58, 62, 63 to 63, 61, 60 | |
| Then share one allocation among header values, and parse the origin only if needed | | 46, 47, 45, 59 to 47, 53, 61, 57 | No |
| Push's best case | 46, 72, 63 | 64, 57, 58 to 27, 27, 26 | No |

**The channel.** tokio's pipe reader zeroed the free part of a 64 KiB buffer before each read, which was the largest
function in user space, and then read again to get `EAGAIN`. Without both, a call makes 9 system calls in place of 11.
That gains about 5%, which is no more than the noise of this machine.

**Push's best case** is `experiments/interceptor/push-best-case.patch`: the interceptor repeats one stored answer, matches
nothing and tells the worker nothing. It is 2 to 3 times cheaper, so there is real headroom. It would meet the target for
plain HTTP/1.1 on a busy CPU, and even so misses it on idle ones in two runs of three. A real push was not built, for these
reasons:

- Sent on the socket, the push and the report each wake a process again. A request with one call gains nothing. Avoiding
  that needs rings in memory that the sandbox can write, drained before each comparison and each attribution of rows.
- The answer depends on the call. It echoes the call's identifiers, then gets the session's mappings, then has its tokens
  signed with a key that the interceptor must not have. A charge that echoes its order's ID would still need the round trip.
- The gain is where CPU time is plentiful. On one busy CPU with 16 connections, the worker's whole part is 3 to 5 µs.

Pinning the interceptor to its worker's CPU would halve the idle figure. It was not done, because a partition's thread
and its two interceptors would then share one core at peak load.
