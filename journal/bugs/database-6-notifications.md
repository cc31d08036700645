# A missing notification or logical message was a match

- **Found by:** an independent tester (a model), and two more as VERDICT-19 and USER-16.
- **Symptom:** A candidate that omitted `pg_notify` or `pg_logical_emit_message` got 12 matches, and passed the gate.
- **Cause:** The change stream discarded other applications' messages, and notifications are not in the WAL.
- **Fix:** Both are now writes of the store `database`, and are compared like a Kafka message. In a shadow database
  `pg_notify` is a wrapper that also emits a logical message. A `NOTIFY` statement cannot be wrapped, so its channel is
  read from the server's `trace_notify` log when its transaction commits. `LISTEN` was no option: it needs the channel
  in advance.
- **Cost:** The payload of a `NOTIFY` statement is still not compared, and replacing the statement with `pg_notify` is a
  difference. A shadow server logs at `debug1`.
- **Test:** `changes::reports_notifications_messages_and_refreshes_on_the_system_release`, and on the newest.
