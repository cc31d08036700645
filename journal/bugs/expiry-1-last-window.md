# A key's expiry after the last request failed the gate of production's own version (EXPIRY-1)

- **Found by:** a developer (a model), in a run of the existing case scripts on a busy machine.
- **How it showed:** All requests matched, but 6 of 29 runs failed the gate with `cache write page:{}` outside any request.
- **Cause:** Inferred from the code. A window ends with a step after which no write is read, so a key can expire unread. The
  windows after a run's last request set the clock back without preparing the stores, and that expiry then looked like the
  deletion of a live key. The first guess was the new comparison of a start's Redis writes, but a build without it failed too.
- **Fix:** A window without a request prepares the stores as an execution does, if it sets the clock back.
- **Test:** `tests/cases/stores/redis_expiry_and_lock_are_no_writes.py`, which showed it only under load. With the fix, 15 of 15 runs passed there.
