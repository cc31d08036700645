# The built-in proxy's HTTP stack

## Problem

The gateway must be transparent, and with copying on must reach 4 times the saturation throughput of
nginx or Envoy with mirroring on one core.

## Options

| Option | Assessment |
|---|---|
| hyper on both sides | A throwaway prototype reached 40,000 requests/s against nginx's 8,100, with buffered bodies. But `HeaderMap` regroups repeated names and `Uri` rewrites or rejects some raw targets. |
| **`httparse` with our own framing, and `h2`** | Chosen for transparency. A head stays in wire form, and a head and a small body leave in one write. |

The expectation was that dropping hyper would also be much faster. It was not: 44,300 requests/s
without the tee (median of 3; nginx 31,600, Envoy 8,800) and 37,500 with it (nginx 7,400, Envoy
5,400). The prototype was measured with another load generator, so the two are not a controlled
comparison. Each exchange needs two reads and two writes on loopback TCP, which probably dominate; the
proxy has not been profiled with small bodies. The tee costs about 4 µs per request at saturation, more than its 1 µs in
isolation.

## Decisions

- A successor receives the listening socket over a unix socket. `SO_REUSEPORT` resets the connections
  that are queued on the old socket when it closes.
- A client's FIN is passed upstream. The proxy cannot tell a half-close from an abort, and this way
  the upstream decides as it would without a proxy.
- A recorder closes the connection when a provider fails. A 502 would send production down another
  code path than the candidate, which gets a reset on replay.

## Large bodies

With 1 MB bodies the gateway is only 1.4 times the best peer. In a profile, copies between the proxy's
buffers took 7% and the ring 6%; the other large entries were the kernel's wake-ups (21%), socket copies
(15%) and soft interrupts (7%). Envoy without a mirror has the same rate, 663 against 668. `splice` would
help only the exchanges that are not copied, and was not built.

A later profile also showed page faults, because each large message grew and freed its buffers. Three changes were made together,
and not measured apart: data of 16 KiB or more is written from the read buffer, except a sized body's last bytes, which wait until the
copy is published; each thread keeps eight large buffers; and those have 256 KiB, not 128.

| 1 MB bodies | Before | After |
|---|---|---|
| Gateway, requests/s; own machine, alternating | 488, 557, 570 | 685, 637, 534 |
| The same on 8 cores, without LTO | 547, 559, 579, 595 | 545, 659, 701, 718 |
| Recorder's p50 in ms at 150/s, against 0.8 to 1.2 without it | 2.40, 2.53, 2.51 | 2.32, 2.67, 3.20 |
| Recorder's added p99 | 2.35, 2.49, 1.46 | 2.26, 2.84, 2.64 |

Throughput rose by 14 to 19% in the median. The hop was expected to fall below 1 ms, and **did not move**. One thread still moves 4 MB through
the kernel for each exchange, in about as long as both endpoints together take. Buffers of 128 KiB to 1 MiB could not be told apart on a loaded
machine. With 16 KB bodies, which take the same path as before, single runs ranged from 14,400 to 32,400 after and from 19,500 to 28,600 before;
the median was lower after, for no known reason.

## Conformance

| Suite | Through the gateway | Control without a proxy |
|---|---|---|
| h1spec | 33 of 33, also through the recorder and in front of a lenient parser | Node.js: 32 |
| h2spec, strict: cleartext, TLS, and an HTTP/2 upstream | 146 of 147 each; 147 over TLS after the fix | Node.js: 139 and 140 |
| Autobahn's WebSocket cases, run by kosoku | 5 of 517 failed | Python `websockets`: the same 5 |

The h2spec failure was an invalid preface, which got an HTTP/1.1 400. Over TLS that was a bug, and ALPN
now selects HTTP/2. A cleartext port serves both versions, so it cannot tell.

## Measuring

The load generator busy-polls, because a 1 ms send timer hides a difference of 0.1 ms. The first
latency runs gave Envoy one worker, which was 80% busy at 4,000 requests/s. Identical runs then
differed by up to 2.3 ms, and the module's added p99 ranged from -1.7 to 37 ms (medians: healthy 0.39,
log paused 3.50). With two workers the control differs by 0.04 ms. The first case of a run was also an
outlier, so each case starts with a warm-up. `gateway-benchmark.md` continues from here.
