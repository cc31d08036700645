# Shadowing an application that nobody here wrote

**Set-up.** Gitea 1.25.4 as production and control, and 1.25.5 as the candidate, both from conda-forge,
on PostgreSQL. A scripted session signs up through the HTML form with its CSRF token and cookies, creates
an API token with Basic credentials, then a repository, labels, a milestone, issues and comments, and
reads an issue page: 17 routes. The session key is a header that the script adds. Each sandbox has its
own empty directory for Git repositories, so sessions touch only repositories that they created. There
are no outbound calls, and no regression was planted.

From the first attempt to the last result took 26 minutes, including three builds of shadowtee on a
loaded machine. `policy suggest` drafted about 1,500 rules.

| Attempt | Requests | `match` | `mismatch` | `inconclusive` |
|---|---|---|---|---|
| The draft, unchanged | 426 | 0 | 20 | 406 |
| Better route inference, and `retype` redacted | 332 | 14 | 16 | 302 |
| Cookies unmasked, 5 more `keep`, 3 `accept`, 1 `generated` | 332 | 310 | 0 | 22 |
| Short hexadecimal tokens, 2 `use_control` | 2,117 | 2,117 | 0 | 0 |

The mismatches were the version number in each page, which is a true difference, plus the page's
render time and one Unix time. The third attempt had 6 `ambiguous_rows`; the last was built with a
later change to row attribution.

## Failures of shadowtee

| Failure | Fix |
|---|---|
| `/user/sign_up` became `/user/{segment2}`, and a user name with a digit became a kept `{repo_id}`, which would have stored it in clear | Only digits and UUIDs make an `_id` parameter. More words count as literals. |
| Every difference in a page had the field `body[]`, so accepting one accepted all | Fields are named after the tag: `body[].link`. |
| A flash message in a cookie is a literal. It matched production's masked form, so nothing was learned, and the next request returned the masked form. | Long cookies are always mapped. |
| SVG paths and percent-encoded links differed after masking, because a detector spans several terms and the masker decodes `%2f` | The whole text is also compared in masked form. |
| Masked production text is unequal to everything, so arrays of different lengths were aligned blindly | Distance prefers texts of equal length. |
| `created_unix` differed by a second between the sides | `unix` and `epoch` name times. |
| Eight hexadecimal digits were not random if the control's had no letter | Any side's letter counts. |

## What the user still had to do

- `redact` the repeated password (`retype`), and `keep` token scopes, the label colour, one literal path
  segment, and the IDs in fields that are not named like IDs (`labels`, `milestone`).
- `accept` the version number under three tags. That also accepts any other change in a link or script,
  since a rule cannot select by value.
- Mark the render time as `generated`, and compare the repository's size and SSH URL with the control,
  as both depend on the host.

## The second time

The same two releases, with a new script of the same kind (17 routes, 4 concurrent sessions) on a development build.
Writing the script took a few minutes. From its first run to the last result took 11 minutes, with two builds.

| Attempt | Requests | `match` | `mismatch` | `inconclusive` |
|---|---|---|---|---|
| The draft, unchanged | 244 | 12 | 12 | 220 `control_differs` |
| The first two fixes below, and 5 `keep` | 244 | 48 | 36 | 24 `control_differs`, 136 `unverified_rows` |
| The other fixes, 3 `accept`, 1 `generated`, 2 `use_control` | 2,072 | 2,072 | 0 | 0 |

Serial replays settled 3 verdicts of the last attempt. Besides the version number, the second attempt found a true difference
between the releases: on an issue's page, 1.25.5 gives a label a link where 1.25.4 has `#`.

| Failure | Fix |
|---|---|
| The repeated password was tokenized and the password redacted, so every sign-up failed again. The token was also reversible. | `policy suggest` redacts a field that mostly equals a redacted value of the same exchange. |
| Equal Unix times joined 23 columns, which were all tokenized for it | Times are no evidence of a join, and `unix` and `epoch` name kept times. |
| The calibration listed the failed sign-up 23rd of 24, and the rest followed from it | Frequent differences are listed in the order of their first occurrence. |
| It proposed keeping `oauth2_authorization_code.code` for any difference in a page, and columns whose names a page contained | A column needs a clue besides its own name, and a body over 1 KB is no error message. |
| Each API read updates its token's row. One stale `size` in a read so counted as a write that the control had missed, and made the rest of the session `unverified_rows`. | Only a wrong status makes a read count. |

Left to the user: the literal segment of `/api/v1/user/repos`, which looks like a user name; token scopes; and `labels` and
`milestone`, which hold IDs. The page's render time was a mismatch in 7 requests, where the control's equalled production's by
chance, until it had a `generated` rule. Treating every `2ms` as generated was rejected, since a configured timeout looks the same.
