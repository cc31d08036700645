# What the tee assumes of Envoy, HTTP and baggage

## Problem

The module and the proxy were written against a few example exchanges and three conformance suites. Each assumption
was read again beside its source, and tried in a real Envoy 1.40 where the source was of another version.

Read: Envoy's `dynamic_modules.cc`, its HTTP `filter.cc` (two versions older than 1.40), excerpts of `abi.h` (v0.1.0) and
of the filter manager; a draft of the W3C baggage format; two versions of OpenTelemetry's Python propagator. The HTTP
rows are from memory of RFC 9110, 9112 and 9113.

## Faults

| Assumption | What is true | Fix |
|---|---|---|
| A filter directly before the router sees the request that the service gets. | The router itself applies `prefix_rewrite`, host rewrites and a route's header changes, after every filter. The capture had `/orders` where production got `/v2/orders`, so each replay went to a wrong path. | The module reads an inbound request's head when the response or the failure arrives. |
| A reset within a provider's body arrives as a local reply with `reset_imminent`. | The flag is false, so the call was saved as a timeout. | A local reply after the response's head is a reset. |
| A baggage key is a literal token, as the format says. | Older Python propagators form-decode and trim keys, and keep the last duplicate. A client's `%73hadowtee=...` passed the gateway and replaced its member. | Keys are compared after decoding. |
| `content-length: 0` ends an HTTP/2 response. | Trailers may follow. The proxy lost them, `grpc-status` included. | Such a response is forwarded with no length. |
| `TE: trailers` stands alone. | HTTP/1.1 requires `Connection: te` with it. | Added. |

## Confirmed

| Assumption | Evidence |
|---|---|
| Each body byte reaches a hook once, as a received chunk. | The main suspect: older versions move the last chunk into the stream's buffer before the hook, if a retry policy has created one, which would truncate the copy. 1.40 does not. Tests cover a retried HTTP/2 request and the buffer filter. |
| Interim responses reach no hook; `HEAD` ends with its head; `Upgrade: h2c` is removed first. | Source and test |
| The hooks of a stream run on one thread, completion precedes destruction, and the filter is destroyed once. | Source. No pointer from Envoy is kept beyond a hook. |
| A panic unwinds inside Envoy's process, and costs one copy. | Test, with an import redirected to a callback that makes an allocation panic |
| An Envoy that lacks a callback rejects the module at load. | Envoy loads lazily, and only warns about another ABI version. The module is linked with `BIND_NOW`, which a test now checks. |
| An agent of another layout version costs only copies. | Test |
| Several `baggage` headers, white space, properties and duplicates | Format and existing tests. No character of the member's value needs encoding. |
| `Connection` options, repeated lengths, ambiguous framing, 1xx to HTTP/1.0, 204, 304 | Code and existing tests |

## Left as it is

- The router adds `response_headers_to_add` before any filter sees the response, so those fields count as production's.
  The control differs there too, so the verdict is inconclusive until the field is ignored.
- A request that Envoy retried is one capture, although production may have run it twice. A route's timeout that expires
  before the connection is made is saved as a timeout, although production never got the request.
- Baggage within 48 bytes of a propagator's limit was assumed to lose only its last member to shadowtee's. That holds
  for Python and Node.js, but Go discards the whole header, so the member is now omitted there.
- The proxy adds no `Via` and does not decrement `Max-Forwards`, because it must be transparent.
  Trailers are lost between HTTP/2 with a length and HTTP/1.1, and the tower layer does
  not copy trailers that follow a body with a length.
