# A cleared boolean that reached only Kafka, Redis or a stub passed the gate (TOKEN-7)

- **Found by:** an independent tester (a model).
- **Symptom:** The candidate always published `false` for a column that was `true` in production, and the gate passed.
- **Cause:** GROUP-2's fix walked only captures and written rows.
- **Fix:** As the control starts, the worker lists the snapshot's cleared booleans: columns, fields in the first 1,000 rows of text and
  JSON columns, and Redis values. One is reported as `cleared_boolean` once the control sends a false field with its name to a store or a stub.
- **Rejected:** Reporting every `false` with an unknown name, since no rule could keep a message's constant. Reporting every
  cleared boolean of the snapshot, which fails the gate for tables that the service never reads.
- **Still open:** A field with another name, or none, as in Avro and Protocol Buffers. A JSON field that only later rows or values above 16 KiB have.
- **Cost:** With Kafka, Redis or a stub, each start of a partition's control makes one query for each text or JSON column, and reads the
  Redis snapshot once more. Neither was measured. An unrelated field with the same name is reported too.
- **Test:** `cleared_booleans.rs` in `replay` and `masking`, `stores/cleared_boolean_sources_are_listed.py`, and `stores/kafka_cleared_boolean_matches.py`
