# Calls to stubs, and telemetry

## Problem

A stub stands in for two kinds of destination. A text message to it is behavior, and a span is not. Neither need carry `baggage`. The earlier rule
compared only the path and number of such calls, and stopped once one had been seen between requests. It missed a wrong text and every message
behind a timer, and still blamed a candidate that began to batch its spans.

## Options

| Option | Outcome |
|---|---|
| Infer telemetry from timing | That was the earlier rule. A deferred span and an omitted message look the same. |
| Infer it from noise | Spans that name the release differ in every call, and the control does not vary there. |
| **Declare it on the stub, and compare every other call whole** | Chosen. The totals appear in the report as a waived effect, so nothing passes unseen. |

A stub on one of OTLP's three paths is telemetry without a declaration, so the commonest existing configuration keeps its verdicts. Any other
telemetry stub needs one line. The preset exists because a gRPC exporter needs a frame and a trailer, which a plain stub cannot send.

## Secrets behind random values

A signature or a salted hash differs in every execution, so the comparison took it as noise.

| Value | Check | Rejected |
|---|---|---|
| A call's signature over equal bytes | It must equal the control's, since both sides have one key and one clock. | |
| Signature Version 4 | It is verified with the side's variables, because the SDKs sign a random invocation ID. Only a failure that the control lacks counts, so an unknown key blames nobody. | |
| An issued token | The variable that signed the control's must sign the candidate's. | Presenting the candidate's token to the control covers keys in files too, but needs a later request that uses the token, and the candidate's rows. It was not built. |
| A password hash | It is verified against the redacted password, on the partition's thread. | Another thread: virtual time makes the wait harmless except to throughput, and the results are cached. |
