# One request held a run for over 10 minutes (JOB-3)

- **Found by:** the accuracy test.
- **How it showed:** In several runs under load, session replays continued long after the lanes had finished.
- **Cause:** If the control's path varies, a request that it never reproduces was repeated for 64 rounds, each pair with new
  sandboxes.
- **Fix:** If a lane has a result for it, its session replay ends after 8 such passes.
- **Test:** the short accuracy test, which only takes longer without the fix
