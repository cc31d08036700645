# A time that is rounded to the minute blamed a faster candidate (TIMERS-3)

**Found by** a tester (a model) of the engine's changes, before any release had it.

**Symptom.** The sides answered `12:01:00` and `12:02:00`, because a minute ended while only the control waited. That was a mismatch.

**Cause.** The fix of ENGINE-5 takes a field's unit from its notation, which has seconds here.

**Fix.** If both times are whole minutes and a minute may have ended during the round, the unit is a minute.

**Test.** `timers/rounded_time_blames_faster_candidate.py`.
