# A wrong value inside a compressed column matched (ADOPT-6)

- **Found by:** a tester (a model), on the adoption of django-oscar and Parse Server.
- **Symptom:** A candidate stored a wrong price beside a random ID in a compressed column. The write and the session's read matched, and the gate passed.
- **Cause:** The column was noise, so it was in no patch, and both sides read production's row.
- **Fix:** Each side's branch has its own value wherever that differs from production's. See [own values](../own-values.md).
- **What remains:** A wrong value inside a random number, a random value of under 8 bytes, or one before a session's newest 1,024 such rows is not read back.
- **Cost:** One update for each such row in each execution of the session, and an attachment for each of its verdicts.
- **Test:** `adoption/wrong_value_in_compressed_row_matches.py`. `adoption/result_of_stored_random_value_is_not_blamed.py` checks the opposite error.
