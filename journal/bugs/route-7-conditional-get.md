# A 304 for an entity tag from outside the session is inconclusive (ROUTE-7)

- **Found by:** an independent tester (a model).
- **How it showed:** Production answered 304 and both sides 200, so 20 of 20 requests were `state` and the gate failed.
- **Cause:** `If-None-Match` is tokenized, and a tag is rewritten only in the session that received it.
- **Still open:** No fix was attempted. A lane could execute the request again with each side's own tag.
- **Test:** `verdicts/conditional_get_is_inconclusive.py`, which is expected to fail
