# A restored session had other Redis values than it wrote (HISTORY-11, HISTORY-12, HISTORY-15)

- **Found by:** A tester (a model), of the core under faults.
- **How it showed:** After a worker's restart, a correct write-through cache had a deposit twice and was a mismatch (11). After a
  move to a newer generation, the candidate read production's value in place of its wrong one, and matched (12). A session that
  spanned the generation's cut and was repeated counted its earlier increments twice, and was `state` (15).
- **Cause:** Only a repetition of the session restored its keys. It ran only once a request differed, on rows that had the
  repeated request's commit, and on a snapshot that had its Redis writes.
- **Fix:** The keys in which the sides differ by more than noise are logged with the verdict, like the rows, and are set after
  each restoration and repetition (`keys/differences.rs`). A repeated request that precedes the snapshot keeps only its writes to
  keys that the snapshot lacks. Logging every written key was rejected on paper: a shared queue would be logged whole with each
  request, and a restored random token is useless without the session's identifiers. Remaining: a key above 256 KiB, the expiry of
  hash fields, and a key that both sides derive from doubled rows, which is `state`.
- **Test:** `faults/repeated_session_doubles_redis_value.py`, `faults/moved_session_loses_redis_writes.py`,
  `faults/repeated_session_doubles_snapshot_keys.py`.
- **Cost:** A session's differences have version 3. A session with a differing key has an attachment with each verdict.
