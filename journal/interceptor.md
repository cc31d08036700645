# Where calls are matched

## Problem

The interceptor runs inside the sandbox, where it cannot dial out. The recordings, the ID mappings and
the key are in the worker. An answer may cost 50 µs of CPU.

## Push or pull

Only pull was built. The choice was made by counting messages.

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
as the end. Removing it should save about one system call in seven on each end. It is not done: at a load
average above 150 the benchmark gave 79 and 95 µs for the two serial HTTP/1.1 cases, with single runs up
to 323, so no gain could have been shown.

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
call added, it costs 171 to 213 µs, while concurrent calls went only from 31 to 54 µs to 41 to 60. The likely cause is
that every hop wakes an idle virtual CPU. That is not confirmed: an alternating comparison with the older commit hit its
time limit of 70 s for both commits. Two thirds of the profile are the kernel, and one read per call is avoidable.
