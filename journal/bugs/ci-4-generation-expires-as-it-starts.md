# A partition waited without limit for a generation that had expired (CI-4)

- **Found by:** CI.
- **How it showed:** At a load average of 230, `a_generation_expires_with_its_captures` timed out. The worker had begun
  to start a generation, which was removed 18 s later, and logged nothing about it for the next 3 minutes.
- **Cause:** A partition waits for its first generation before it commits. Where that start stalled is not known.
- **Fix:** A start fails once its generation has left the catalog, and the partition starts again without it.
- **Test:** That test, but only on a machine on which a sandbox takes longer to start than its retention of 10 s. The
  failure was not reproduced after the fix.
