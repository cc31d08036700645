# Sampling made production query a foreign server (GATEWAY-2)

- **Found by:** a tester (a model), on the gateway and production's safety.
- **Symptom:** `setup` and `policy suggest` fetched the rows of a foreign partition, and failed while its server was down.
- **Cause:** They selected from the parent.
- **Fix:** The three queries that read rows select from the local members of such a table, each with `ONLY`.
- **Tests:** `gateway/sample_queries_foreign_server.py`.
- **Cost:** One more catalog query whenever the schema is read.
