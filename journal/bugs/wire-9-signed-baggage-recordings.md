# A request with signed baggage gets none of its recordings

- **Found by:** an independent tester (a model).
- **How it showed:** 10 of 10 such requests were `incomplete_recording`.
- **Cause:** Since the fix of CLIENT-4, its calls are recorded without context, but the worker adds one. That fix stays, because the old bug failed production's requests.
- **Fix:** None has been tried.
- **Test:** `connectors/signed_baggage_loses_recordings.py` is expected to fail.
