# A candidate that crashed its store passed the gate (CRASH-1)

- **Found by:** an independent tester (a model).
- **How it showed:** One of 40 requests shut down the Redis copy. It was dropped as `unreplayable`, and the gate passed.
- **Cause:** The poison detector kept the side only of a service that did not restart.
- **Fix:** It also keeps that of a failed store or sandbox, and the candidate's counts as an uncompared `service exit process`.
- **Cost:** If both sides crash their stores and the candidate's error comes first, a correct candidate needs a waiver.
- **Test:** `tests/cases/stores/store_crash_passes_gate.py`
