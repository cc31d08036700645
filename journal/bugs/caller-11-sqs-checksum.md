# A client that verifies the digest of its SQS message gets no verdict (CALLER-11)

- **Found by:** a tester (a model), of clients and connectors.
- **How it showed:** The AWS SDK for JavaScript threw `InvalidChecksumError` on both sides for a message with the current time, so every request
  was inconclusive.
- **Cause:** The recorded answer has the `MD5OfMessageBody` of production's message, and replay does not compute it again.
- **Fix:** None was attempted, for lack of time. The client option `md5: false` avoids it.
- **Test:** `tests/cases/clients/sqs_checksum_fails_own_version.py`, an expected failure.
