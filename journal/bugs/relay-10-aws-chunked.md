# boto3's default upload was dropped (RELAY-10)

- **Found by:** an independent tester (a model).
- **How it showed:** Each call was `undecodable`, and its request `incomplete_recording`.
- **Cause:** The content coding `aws-chunked` was unknown.
- **Fix:** It is decoded like the others.
- **Cost:** The chunks' signatures and the checksum trailer are not compared.
- **Test:** `decodes_the_aws_chunked_coding`, and `connectors/aws_chunked_call_is_dropped.py`
