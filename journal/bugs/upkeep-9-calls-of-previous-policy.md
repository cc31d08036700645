# A run replayed context-free calls of the previous policy (UPKEEP-9)

- **Found by:** an independent tester (a model).
- **How it showed:** After a change of the policy, production's own version had 12 of 12 mismatches without a control, and a value whose
  `keep` was withdrawn reached the new run's service logs.
- **Cause:** A partition read the earlier context-free calls without a lower bound.
- **Fix:** It stops at the start of its run's fingerprint period.
- **Cost:** After such a change, requests that need such a call are `incomplete_recording` until production repeats it.
  The fix of TIMER-2 limits this to the calls that the change affects.
- **Test:** `operations/run_replays_calls_of_previous_policy.py`
