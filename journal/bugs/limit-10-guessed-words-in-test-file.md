# A test file confirms a guess of a word that the control printed (LIMIT-10)

**Found by** a tester (a model), of masking and drafts.

**Symptom.** A test file has the token of each word that the control printed, under that word's digest.

**Why no fix is possible.** `test` compares a candidate's words with production's tokens on a machine without the key, so the file must let any program that prints the word find its token.
A reader who guesses the word is such a program. A salt or a slower digest only raises the price of a guess, and a secret that `test` needs would be the key again. Without the table, each response with a constant word is inconclusive.

**Limit.** It is documented in [test files](../../docs/test-files.md#limits).
