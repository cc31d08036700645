# A second charge from a wall-clock timer matched (TALLY-4)

- **Found by:** an independent tester (a model).
- **How it showed:** The timer was due 2 s after the response. 12 of 12 checkouts of a burst matched, and the gate passed.
- **Cause:** The concurrent replay's clock stopped 1 s after the newest request.
- **Fix:** While no request is sent, it runs to the end of the last `call_window`.
- **Cost:** After a stall of the replay, requests can see a clock that is ahead by up to `call_window`, which can make them suspects.
- **Test:** `tests/cases/verdicts/wall_clock_timer_hides_second_charge.py`
