# A two-way call without a response message was compared only up to its first pause (STORE-8)

**Found by** an independent tester (a model).

**Symptom.** A candidate sent a text message a second time, 100 ms later, to a provider that answers only on failure: 10 matches, and
the gate passed.

**Cause.** If the recording had no message, the interceptor took the request as ended after 10 ms and sent the status.

**Fix.** It reads on until the client ends its request or is silent for 1 s, as it does after recorded messages.

**Cost.** A client that keeps its request open and waits for the status gets that 1 s later.

**Still true.** A message after 1 s of silence is not read.

**Test.** `a_two_way_stream_without_a_response_message_is_read_past_a_pause`.
