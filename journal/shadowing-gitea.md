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
