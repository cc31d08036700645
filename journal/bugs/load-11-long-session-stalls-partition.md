# A random value in a long session stopped its partition for minutes (LOAD-11)

**Found by** a tester (a model) of the limits.

**Symptom.** The first response with a UUID in a session of 10,000 requests had no verdict after 60 s, nor had any later request.

**Cause.** To tell a random value from one that follows from the session, the worker repeated all earlier requests, several times.

**Fix.** Above 256 requests, the request is first executed on new processes without any history. If two of 5 results differ, the value is random, and no history is needed.

**Rejected.** Repeating only the newest requests: a counter in memory then looks like a random value, and would be learned as noise.

**Test.** `load/long_session_stalls_partition.py`.

**Cost.** Up to 5 restarts of the session pair before a long session is repeated. A choice between two values is missed once in 16, and the session is then repeated as before.
