# Another writer's time counted as the control's if the sides' times differed (RUNNING-1)

- **Found by:** CI, as a failure of `other_writers_text_confirms_wrong_state.py` on a busy machine.
- **How it showed:** A candidate that overwrites another service's time matched in 3 of 9 runs of that script, and in 13 of 160
  requests of a longer one. The search's last attempt took the other writer's update for the control's.
- **Cause:** A value contradicts production's only if the candidate has written it too, since it may otherwise be noise. That
  required equal texts. The sides' times differ slightly in some rounds; that those have a running clock is inferred.
- **Fix:** A time of the candidate that is within `clock_tolerance` of the control's counts as the same. 0 of 240 contested
  requests then matched.
- **Test:** `tests/cases/replay/other_writers_time_confirms_wrong_state.py`. It depends on timing, and failed in 1 of 2 runs
  without the fix.
- **Cost:** None.
