# A delayed write overwrote a later one, and the reads matched (RECHECK-12)

- **Found by:** a tester (a model), whose part was the fixes.
- **How it showed:** The candidate saved a cart 0.4 s after its response, and the session changed that cart after 0.05 s. All requests matched, and the gate passed.
- **Cause:** Each request ran after the late work of the earlier ones, so no execution had the two writes in the candidate's order.
- **Fix:** If a request writes a row or a Redis key with such a write pending, the session's requests since then are executed as one sequence (`request/overwrites.rs`). What that changes for the candidate alone becomes a difference at the delayed write's time. [The design](../write-order.md) has the options.
- **A mistake of the first fix (FOLLOWUP-7):** A write counted as pending if it followed the next request's start. A tester (a model), whose part was the fixes, showed 6 false mismatches in 6 reads when that request spent 0.6 s in a query (`delayed_write_before_slow_write.py`). It must now follow the response.
- **What remains:** A delayed write between the next request's write and its response is missed. The check needs at most 32 requests, one partition, a row with a key, and a column that the control has too. The overwritten value of a Redis key is not logged.
- **Cost:** One read of the session from the log and one sequence on a spare pair, for each such write. Other requests have none.
- **Test:** `delayed_write_overwrites_later_one.py` and `delayed_write_meets_later_one.py` in `tests/cases/background`. The second also has three correct candidates for each store.
