# Writes in a generation's first second were `state` (CUT-1)

- **Found by:** the promise check, with `executors_follower_and_primary.json`.
- **How it showed:** In both replays of the saved range, three writes of one session were `state` without any difference. The live
  run, which had kept that session on the earlier generation, matched them.
- **Cause:** A write needs the states from 1 s before its start. On a busy database some commits fall between the follower's last
  applied one and the generation's timestamp, and the states before those are never held. The first guess, that the snapshot had
  the session's own writes, was wrong.
- **Fix:** `check_retention` asks for no state before the generation, if the request started after it.
- **Test:** `tests/cases/faults/first_writes_of_generation_are_state.py`: 19 of 86 requests were `state`.
- **Cost:** None.
