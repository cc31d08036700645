# A session saw a write twice after a restart during a stall (FAULT-8)

- **Found by:** a tester (a model), of the whole system under faults.
- **How it showed:** Once the log had continued, 2 of 3 sessions read their increment twice, and were `state`.
- **Cause:** The end of a stall had a path of its own, which knew only the writes that had got a verdict in this
  attempt.
- **Fix:** That path is deleted. A session remembers the end of the log that it runs on, and is restored like a moved
  one once the log has passed that.
- **Cost:** After a stall, each session's next request waits for its earlier verdicts and reads them.
- **Test:** `tests/cases/faults/restart_during_stall_doubles_write.py`, and the model in
  `crates/replay/src/engine/restoration/tests.rs`.
