# A session's own values

## Problem

With a change log, a write that compared as equal was represented by production's row. Noise makes two values compare as equal, but a ciphertext, a compressed value or a signed one has
content beside its random part. Testers showed four false matches (ADOPT-6, ADOPT-8, SQL-13, SQL-21) and two kinds of login that gave no verdict (ADOPT-2, ADOPT-11). All but SQL-13 passed without a change log.

The rule that was proposed: each side's patch has every column in which it differs from production's row, except keys, foreign keys and times. Options that are marked "not built" were rejected on paper.

## The opposite error

Once the sides read their own draws, every result that follows from a draw differs between them, and does so in each repetition of the reader. That was a bug already for cookies (ADOPT-1) and for Redis (CLIENT-14).
The rule alone would have extended it to each stored token.

| Option | Result |
|---|---|
| Learn such fields as noise | Not built for rows. A digest of a stored token was compared exactly before, and would only have kept its format. It remains the fallback where the control cannot use production's value, as for a cookie or a tokenized signed row. |
| Give the control the candidate's value | Not built. A wrong price and a valid other draw both change the control's result. |
| Count for each route which side is the odd one | Not built. It says nothing about the first requests. |
| **Repeat on production's values, and draw again for what remains** | A field in which the control's two results differ follows from the draw, and is compared exactly on production's values. A field in which only the candidate differs is tested by repeating the session 6 times, once for each route and worker. |

Wrong guesses:

- Noise that was learned from new draws did not suffice: 16 of 16 digests and 5 of 16 choices stayed mismatches. The test for constant parts saw the same two digests in 14 rounds. Such a field is now marked as inherited, which skips the tests that need a draw in each round.
- A wrong choice equals production's by chance on a quarter of the requests. So once a route's control has needed production's values, each of its requests is executed on both.
- `create_storage_test` was blamed for ADOPT-8. By the code, the cookie's own ID found no row, and the fallback to production's cookie then hid the signature.

## What the rule became

| Column | Whose value | Why |
|---|---|---|
| Text, JSON or bytes, from 8 bytes on | Each side's | It can have content. |
| A constant whose token production's row has | Each side's | The service does not recognize the token. |
| A number or a shorter value | Production's | The comparison of the write has seen all of it. Reading it back would cost each reader of a random choice two more executions. |
| A random key, and its copies | Production's, until a request sends an own token that contains the key, or that the control refuses otherwise | Other sessions' rows refer to production's. |

The values are not differences of the candidate: both sides have them, and no other session may see them. So they are a list of their own in the session and in its attachments, and not a part of `Patch`.
They no longer make the candidate's next write of that column a difference, which would have made the table a shared one.

A difference of a write that the rounds clear as chance used to stay in the candidate's patch, if its field had no learned format. It is now omitted.

## The order of serial keys

| Option | Result |
|---|---|
| Pair rows by their keys | Not built. It blames a candidate that sorts its inserts to avoid deadlocks. |
| Swap production's keys in the candidate's branch | Not built. A row that another session adds then refers to the wrong row on one side only, which looks like a regression. |
| **Give both sides unused keys, each in its own order** | Such a reference breaks for the control too. The execution counts only if the control still reproduces production. |

It misses a wrong order if the read also returns newer rows of that table, if a write depends on the order, or if the key is `GENERATED ALWAYS`.

## django-oscar

It ran against itself with its database sessions, the drafted session key and no `ignore` rule, on four shared cores. No verdict was false.

| Requests | Matches | The rest |
|---|---|---|
| 192 | 128 | Every session lost its row at the shipping address. The cause is unknown, and it did not recur in the runs below. |
| 24, 96 | 18, 71 | The policy tokenized the country, so the preview differed in one field. Its CSRF token was then not learned ([FORM-1](bugs/form-1-token-of-inconclusive-page.md)), and the order failed. |
| 192 | 192 | With that fix, and the country kept. The gate failed: most routes had 8 verdicts, and it needs 10. Whether it had other reasons was not checked. |

A request that the control cannot reproduce leaves production's tokenized value in a row that production has written. A session with a signed row is inconclusive from then on.

## A login before the capture (B5)

The request has the token of `x`, and the row the token of `hash(x)`. The service computes the hash of the first, which has no relation to the second. Only an agent sees `x`, so the fix needs a masking action for digests.
It is not built.
