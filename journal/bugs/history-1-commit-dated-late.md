# Reads lacked their session's writes after the follower had reconnected (HISTORY-1)

- **Found by:** the long fault test with `--snapshot-method follow`.
- **How it showed:** Both sides lacked a matched update of their session. After the fix of FAULT-1, a run of 306,721
  requests at 600 per second with 343 faults still had 10 such violations of P4. Those that were examined lay within
  0.2 s, during a pause of the snapshot node.
- **Cause:** Inferred from the code and those times. After a reconnection, the first reading of the cluster's clock can
  be wide, so commits are dated late, with a large `time_error`. Timestamps never decrease. So once the reading has
  narrowed, the next commits got the same late timestamp with a small error, and the search for a state excluded them.
- **Fix:** A commit's error grows by as much as its timestamp is moved.
- **Afterwards:** The same command had no violation among 303,577 requests with 256 faults. Its machine was overloaded, so
  it shed 16,663 requests and failed its floor of correct verdicts. The default rate was not repeated.
- **Cost:** Requests near such commits consider more states.
- **Test:** `the_error_covers_a_commit_that_follows_an_inaccurate_one`.
