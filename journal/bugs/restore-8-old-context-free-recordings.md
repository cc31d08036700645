# Old context-free recordings hid a repeated call, or evicted current ones (RESTORE-8, RESTORE-9)

- **Found by:** an independent tester (a model), reviewing the fix of WIRE-5.
- **How it showed:** A repeated call on a route that had once been context-free matched in 12 of 12 requests. With 90 old recordings of 900 kB,
  production's own version had 12 of 12 mismatches.
- **Cause:** A partition now reads further back. It used a withdrawn route's recordings, and filled its store beyond the limit.
- **Fix:** A context-free recording answers no request that has its own recording of that endpoint. The search ends at half of the store's limit.
- **Cost:** Recordings before that point are not found.
- **Second fix:** Such a recording still answered a request that had no call there. The controller now records when each route was removed,
  and its recordings answer no request that started later. A copy of the list at `run start` would have broken the replay of earlier ranges.
  The controller's state has one more optional field. A removal that precedes an earlier build's last checkpoint is unknown.
  `replay/withdrawn_context_free_route_hides_new_call.py` and `a_run_knows_when_a_context_free_route_was_withdrawn` test it.
- **Test:** `replay/withdrawn_context_free_route_hides_call.py`, `replay/old_recordings_evict_current_ones.py`, and
  `older_recordings_evict_no_newer_one` in `crates/interceptor/src/context_free.rs`.
