# A session lost the signed row of its own login (ADOPT-2)

- **Found by:** a tester (a model), on the adoption of django-oscar and Parse Server.
- **Symptom:** With Django's database sessions, both sides answered 401 to each request after a login.
- **Cause:** Only a column in which the two sides differed was kept. Both wrote the same signed text, so they read production's token of it.
- **Fix:** A side keeps its value if that differs from production's, whatever the other side wrote. See [own values](../own-values.md).
- **What remains:** After a write that the control cannot reproduce, a session reads production's masked row, and is inconclusive.
- **Cost:** That of [ADOPT-6](adopt-6-compressed-value-matches.md).
- **Test:** `adoption/signed_session_row_is_lost.py`.
