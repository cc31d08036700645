# A `FLUSHDB` at the start passed the gate (PROTOCOL-9)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** A candidate that emptied Redis before it listened matched on every request, and no report named the
  write.
- **Cause:** `finish_startup` collected rows, calls and messages. The Redis writes were then read for the baseline, and
  discarded.
- **Fix:** They are among the start's effects, which are compared with the control's.
- **Test:** `tests/cases/protocols/redis_writes_at_startup_pass_gate.py`
- **Cost:** A service that writes random values to Redis as it starts gets a second start of the control, which shows that
  they are noise.
