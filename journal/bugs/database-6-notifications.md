# A missing notification or logical message was a match (DATABASE-6)

- **Found by:** an independent tester (a model), and two more as VERDICT-19 and USER-16.
- **Symptom:** A candidate that omitted `pg_notify` or `pg_logical_emit_message` got 12 matches, and passed the gate.
- **Cause:** The change stream discarded other applications' messages, and notifications are not in the WAL.
- **Fix:** Both are writes of the store `database`, and are compared like a Kafka message. In a shadow database `pg_notify`
  is a wrapper that also emits a logical message. A `NOTIFY` statement cannot be wrapped, so its channel is read from the
  server's `trace_notify` log. The first fix had no payload for it, because `LISTEN` seemed to need the channel in advance.
  But a session in a transaction does not read the queue, so it can listen afterwards and still get the payload.
- **Cost:** A shadow server logs at `debug1`, and has one more session for each database.
- **Test:** `changes::reports_notifications_messages_and_refreshes_on_the_system_release`, and on the newest.
