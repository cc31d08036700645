# A wrong Redis value matched if it expired during its request (PROTOCOL-17)

- **Found by:** a tester (a model), whose part was clients and connectors.
- **How it showed:** `SET ... EX 1` with a wrong value, followed by a call of 1.2 s, matched in 10 of 10 requests.
- **Cause:** Keys are read after the response, and the commands' values were kept only for a key that had not existed.
- **Fix:** They are kept for every key, and reported if the expiry that the commands gave has passed.
- **Test:** `tests/cases/protocols/redis_value_that_expires_during_call_matches.py`
