# After a policy edit, a superseded context-free call was replayed (ISSUER-1)

- **Found by:** an independent tester (a model), reviewing the fix of TIMER-2.
- **How it showed:** The edit affected only the newest answer of a poll. Both sides got an older one, and 12 of 12 regressed requests matched.
- **Cause:** Each recording was judged alone.
- **Fix:** An unusable recording makes the older ones of its method and route unusable too.
- **Cost:** That includes other calls on that route, and another host's with the same template.
- **Test:** `connectors/policy_edit_replays_superseded_call.py`
