# A branch's refusal stayed in the serving process (SQL-12)

- **Found by:** a tester (a model), whose part was the database side of replay.
- **How it showed:** A temporary table on one route opened the candidate's circuit breaker, and another route's requests were `not_reproduced`.
- **Cause:** The route moved to private databases, but the processes that had got the error kept serving.
- **Fix:** `ExecutorPair::execute` and a race trial restart the services that a branch has refused.
- **What remains:** The error of a transaction that an earlier execution left open causes no restart, since a service can have one in each request.
- **Test:** `sql/refusal_remains_in_serving_process.py`
- **Cost:** One restart of a pair for each route that moves.
