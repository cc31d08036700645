# A wrong write to a stub matched after 1,024 others (BOUND-1)

- **Found by:** a developer (a model), while [going through the limits](../limits.md).
- **How it showed:** A request sent 1,100 messages to a stub, and the candidate's last one was wrong. It matched.
- **Cause:** Calls without a recording of their own were discarded after 4 MiB, at 4 KiB each plus their bodies, and nothing recorded that.
- **Fix:** A write to a stub counts as a store's write. Those are compared up to 64 MiB, beyond which the request is `unverified_rows`.
- **Test:** `tests/cases/load/one_past_limits.py`
- **Cost:** Such an execution can hold 64 MiB instead of 4.
