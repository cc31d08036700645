# A controller without its data made workers delete their snapshots (REMOVE-1)

- **Found by:** an independent reviewer (a model).
- **Symptom:** After the controller had run on an empty directory for 10 s, the worker's copy of a generation was gone.
- **Cause:** The fix of [UPKEEP-6](upkeep-6-removed-generation-stays.md) took every generation that left the catalog for a removed one.
- **Fix:** A worker asks the controller for the removed generations. So it also deletes a copy whose removal it missed.
- **Cost:** One call at a worker's start and at each change of the catalog.
- **Test:** `a_worker_that_missed_the_last_removal_deletes_its_copy`, `operations/empty_controller_deletes_fetched_copies.py`.
