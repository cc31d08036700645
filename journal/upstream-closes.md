# Upstreams that close connections

## Problem

The gateway gave 502s that a direct client did not get, and the worker reported false mismatches.

- uWSGI's `--http-socket` closes after each response without `Connection: close`. A request on the pooled
  connection raced with that close.
- nginx sends GOAWAY after 1,000 requests. The streams above its last ID were failed, and saved as resets although
  production never received them.

## Options for HTTP/1.1

Only the last was built.

| Option | Why not |
|---|---|
| Repeat any request whose reused connection closes silently | A server that crashes after executing a POST looks the same. |
| Repeat when the close is a reset, which Linux sends for unread input | A close with `SO_LINGER` 0 sends one too. |
| Repeat only when TCP shows that the request was never received | Unsound: a server may read after its FIN. See `bugs/connect-28-post-sent-twice.md`. |
| Stop pooling after the first observed close | The first close is often observed as a failed request, on every thread. |
| Hold every new connection for 1 s before reusing it | Idle connections pin the threads of a server such as uWSGI's `--http11-socket`. |
| **One probe connection until the server is known to be persistent** | Chosen. |

A safe request, or the client that used the probe last, may try it at once: the first can be repeated, and the second
would race in the same way without a proxy. So a normal server is recognized at the second request. If there are only
POSTs from new connections, each gets its own upstream connection for the first second. The worker repeats nothing, so
it waits for its probe, 500 ms.

The guess was that a client's own probe would almost never fail. It gave one 502 in ten cold starts, so such a
request now waits until the probe has stayed open for 20 ms, once for each thread.

## Measurements

uWSGI 2.0.31 with four threads and eight clients, and nginx 1.31.1 over HTTP/2 with 32 clients, on a loaded machine.
The servers logged every request. None was executed twice.

| Load | Failed before | Failed after |
|---|---|---|
| uWSGI, 10 cold starts of 2,000 POSTs, a connection for each | 33 | 0 |
| The same with persistent clients | 172 | 0 |
| nginx, 32,000 GETs and POSTs | 6 | 0 |
| nginx, 16,000 GETs and POSTs of 200 kB | 3,274 | 0 |

The last row was another bug. nginx answered without reading the body, and reset the stream. The gateway had
already told the client to keep its connection, and then closed it. It now reads the rest of the request.

With the same uWSGI service as production, candidate and control, 4,000 requests gave 14 false mismatches, 11 inconclusive
verdicts and one drop before, and 4,000 matches after.

## An unannounced limit on the requests of a connection

No proxy can repeat a POST that may have arrived. nginx does so only with `proxy_next_upstream non_idempotent`, and Envoy
only with a retry policy such as `retry_on: reset`, and both may then execute it twice. So the race has to be avoided. A new
connection for every POST would do that, at the price of a handshake for each. The pool instead learns after how many
responses the server closed, and retires connections there. It keeps one of them: if that stays open for 200 ms, the close was
a restart or a crash, and the limit is dropped.

One persistent client sent 2,000 POSTs to a server that closes after five responses, on a loaded machine. None was executed
twice. Envoy was not measured.

| Failed requests | Direct | nginx 1.22.1 | Gateway before | Gateway after |
|---|---|---|---|---|
| The close follows at once | 333 | 109 | 133 | 0 |
| The close follows after 2 ms | 333 | 325 | 311 | 7 |

## What remains

A request that cannot be repeated still fails if it reaches a persistent server between the decision to close and the
`close` itself. For an idle timeout, the pool avoids that once it has seen one such close. Each thread learns a limit on the
requests of a connection from its first close, and cannot learn one that varies. Nor does it recognize a server that stays silent for more than 1 s after
every response and then closes.
