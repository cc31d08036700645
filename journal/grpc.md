# gRPC, gRPC-Web and Connect

## Problem

The proxy forwarded these protocols, but masking dropped them as `undecodable`, the worker spoke only HTTP/1.1, and
Protocol Buffers were read without a schema. A reading without a schema has no names for rules, misreads packed and zigzag
fields, and cannot tell a map's keys from other values.

## Where the conversion happens

| Option | Result |
|---|---|
| Another `BodyCodec`, with the wire format in the log | The comparison, identifier mapping, call matching, evidence, `scan` and the UI would each need the schema and the method of every body. Statuses are in four places, depending on the protocol. |
| The wire format in the log, decoded when a worker reads a record | `capture export` and `scan` see base64. An enum's token cannot be stored, so a label that the candidate computes could never be compared with production's. |
| **One decoded form in the log, encoded at the sandbox's edge** | Chosen. It is what content codings already do. The comparison changed in a few lines, and the record format not at all. |

The decoded form must be encodable without the original, so an unknown field has its wire type in its key and bytes have a
prefix. The response's HTTP status becomes that of `google.rpc.Code`, which made error rates, retry folding and rejected
credentials work without knowing about gRPC.

`prost-reflect` compiles the descriptors. Messages are converted directly between the wire and JSON text, because
`DynamicMessage` would put a tree between them and its JSON omits unknown fields. It was not timed. It is the reference in
the mutation test, which found that a timestamp's `nanos` with bits above 32 was not truncated.

Fields at their implicit default are omitted. Writing them would make a change from 5 to 0 `changed` instead of `missing`,
but the token of an unset enum would then be sent as a value that the client never set.

Descriptors are a comment in the stored policy, as the presets' version is. A new field in the run's specification would
have changed the controller's formats.

## Failing closed

Keys of a decoded message come from the schema, so `known_keys` must not tokenize them: the call could not be encoded
again. Map keys are the opposite. The decoder therefore lists the offset of each map. Connect's JSON needed the same
list, or a key of one word, such as a first name, was stored. The first version looked for an `Any`'s `@type` only in its
first member, and `@bufbuild/protobuf` writes it last.

## Two-way streams in the sandbox

| Option | Result |
|---|---|
| Answer when the request ends | A client that waits for each response never ends it. |
| Record how requests and responses interleave | Needs a new capture format, and the order depends on timing. |
| **Send every recorded message at the client's first pause, and hold the status** | Chosen. A client reads messages when it wants them. The whole request is then matched and compared like any call. |

The early answer is chosen by the messages so far. Concurrent streams of one request that start alike can get the same one.
Only a method that the descriptors declare two-way is answered early: a unary client that pauses before its message would
otherwise get another call's answer.

## Streams that do not end

A silent stream never calls the tee again, so it stayed in flight in the ledger and kept its chunks. The tee's background
thread now frees and counts it after 30 s. A server may also end a stream before its client does, and the client's reset
then made the copy `aborted`. Such a call is complete, and is now saved.

## Without descriptors

A `Timestamp` is two integers, so the current time differs from production's in the nanoseconds. Five of six replays of such a
request were inconclusive until a rule ignored the field.
