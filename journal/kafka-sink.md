# Comparing Kafka messages

## Problem

A service that published to Kafka either had its connections refused, or ran a broker as an `egress.service`, whose bytes
were only counted. Either way a wrong event was a `match`, and the gate needed a waiver.

## Where messages are observed

| Option | Result |
|---|---|
| A real broker in each sandbox, read by a consumer | Debian and conda-forge have none. A partition has many sandboxes, and a JVM in each would start for seconds. Not run. |
| librdkafka's mock cluster | It answers producers, but links a C library into the product, and needs a consumer to read back. Not built. |
| A sink as a process of its own | One more process for the idle check to watch, and a second channel to the worker. Not built. |
| **A sink in the interceptor** | Chosen. It is already confined, terminates TLS, and writes an event to the worker before the client gets its answer, so an idle sandbox has reported everything. |

`kafka-protocol` encodes and decodes every request, and checks batch headers and CRCs. Two parts are not its own:

- Its decompressors have no size limit, so the four codecs are called directly.
- It keeps a record's headers in a map, so a wrong first header of two with one name would have been a `match`. The 60 lines
  that read records replace that, and a seeded property test damages 20,000 batches before and after compression.

A wrong guess: its array decoder seemed to allocate for any claimed length, and a checking pass was designed. Version 0.19 already
bounds the length by the frame, and a test sends 2^31 - 1.

Every batch gets offset 0. With real offsets, one missing message would shift all later offsets of that side, and a service
that returns them would get mismatches for requests that did nothing wrong.

## One more effect, not another path

`StoreWrite` is an `Effect` beside calls and transactions, and the channel `writes` is compared as rows are: only against the
control. The channel and the uncompared kind are appended variants. Evidence has no list for writes, and a new field would
have needed version 1 copies of four nested types, so they follow the calls in that list with a prefix, as refusals do.

A binary value without a codec was first to be compared as bytes. Bytes have no terms, so an Avro record with a UUID could
never be learned as noise, and would have become a false mismatch after 20 rounds. It is now text with one character for each
invalid byte.

## A message that is still in the producer

The first run with librdkafka gave `match` for a wrong total, and the gate named nothing on that route. The request had called
`produce` without `flush`, which is the usual way. The sandbox was idle, with the message behind a timer. Milliseconds from
`produce` to the acknowledgement, with librdkafka 2.17:

| Age of the producer | Idempotent | Not idempotent |
|---|---|---|
| 0 | 505 | 6 |
| 10 ms | 30 | 42 |
| 100 ms and more | 6 to 7 | 6 to 8 |

The existing probe of 250 ms does not cover a new producer, and the rounds that confirm a first mismatch all have new processes.
One round without a difference is a match, so that regression could never be confirmed.

| Option | Why not, or why |
|---|---|
| Let the settle time learn it | It would learn 650 ms, and every later execution of the route would wait that long. |
| Wait after each start of the service | It misses a producer that is created on first use. |
| A setting for `linger.ms` | The default would still be wrong for a new producer. |
| **Wait for 20 ms of silence, and without any message until the newest connection is 1.2 s old** | Chosen. The sink sees every new producer connect. A client that connects for each request and flushes waits only 20 ms. |

It costs 20 ms for each execution alone, and up to 1.2 s after each restart, only for a service that connects to a sink.

## Order

The concurrent replay pairs single messages, so two that are swapped both find a counterpart. Lanes execute a sample of matches
again. Without a database nothing did, and the swap was a `match`. That sample now also covers routes that may publish.

## Other clients

kafka-python 3.0 (Java's Snappy format, idempotence, TLS with PLAIN, a consumer group), aiokafka 0.15 (a transaction with
offsets, a consumer group) and librdkafka with OAUTHBEARER were each run once against the sink, and worked. The Java client is in
no registry that the tests use.

## The accuracy service

`kiosk` first ran with its carts in PostgreSQL: all 1,073 verdicts were right with either candidate, and the unchanged one passed
the gate beside its outbox poller. With Redis, the first run of the regressed candidate got 44%. A field named the key, and
`cart:shopper100123` has no segment that looks like an identifier, so each customer's first mismatch needed five restarts. With
the policy's key template as the field, it got 99.88%.

Unexplained: in the two simultaneous runs with Redis, lanes failed 81 times with `Delete of 1 rows of outbox affected 0` while
applying production's changes. The lane's own poller deletes the same rows. The unchanged candidate alone had no such failure.

## Versions and production's topics

The sink offered SaslHandshake 0 and Produce 0 to 2, and implemented neither. Not offering them was no option: librdkafka compresses
only if Produce starts at 0, and kafka-python 2.0.2 sends SaslHandshake 0 without asking. `kafka-protocol` 0.19 has dropped those
versions of Produce, so `legacy.rs` has them. A test now sends every offered version of every API, and fails if an API is added without it.
The upper bounds rose because @platformatic/kafka implements only FindCoordinator 4 to 6 and OffsetFetch 8 and 9, so its consumer could not start.

| Source of production's topics | Result |
|---|---|
| The snapshot's manifest | A service without a database has no snapshot. |
| Connect to `addresses` by default | It would contact production unasked, and without credentials. |
| Refuse a sink without topics | Every existing configuration would stop working. |
| **`source_url` or `topics`, read when a run starts and stored with it** | Chosen. `rskafka` has TLS and SCRAM in one call. Without either setting, the old gap remains and `doctor` warns. |

With production's partition counts, two messages without a key can reach the sink in either order, as they can in production.
Their order is therefore compared only within a partition.

Sarama 1.22 (pinned to Kafka 0.8.2, 0.9, 0.10.2 and 2.1, with each codec), kafka-go 0.2.1, @platformatic/kafka 1.35, kafka-python 3.0 and
aiokafka 0.15 each published once to this sink, and the last three also joined a group. Current Sarama and kafka-go were only read.
