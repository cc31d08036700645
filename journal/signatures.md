# Signed webhooks and cookies

## Problem

Masking changes a body or a cookie, so its HMAC fails. Both sides answered 400 to every signed webhook and 401 to
every user who had logged in before the capture, even with `keep` and production's secret. No shadow order got past
payment.

## Options

| Option | Result |
|---|---|
| Give the agents production's secrets, verify, and sign the masked message | The verdict on a signature would be exact. But every gateway host and sandbox would hold secrets that forge sessions, and the signature would break again when the worker maps identifiers. |
| Disable verification in the sandbox | The service is no longer unmodified, and a regression in its check is invisible. |
| **Erase the signature, and sign in the worker with a random secret** | Chosen, as for JWTs. Production's response is the only evidence of validity: see `rejected-tokens.md`. |

The settings are in the policy, although only the worker needs most of them. Masking has to know the layout, and two
files would have described each cookie twice. Only the keys that affect masking are in the fingerprint.

Twelve formats are rows of one table over one engine: a layout, a message, a key derivation and three encodings. The
test masks each library's own output with every field kept, signs it with the original secret, and expects the
original bytes.

## Findings

- Django reads its JSON as Latin-1, so tokens outside ASCII must be escaped again.
- Django 5.2.20 salts `set_signed_cookie` with a versioned prefix. The salt from memory was wrong.
- Django's session holds an HMAC of the password hash under the same secret. It can be recomputed only because the
  hash is redacted to a constant.
- An erased JWT signature has base64url characters, which can be Rails's separator `--`. These use hexadecimal.
- Under a virtual clock, sandboxes of one partition have different times. A cached JWT that was shifted for a later
  clock had an `iat` in the future for an earlier one, so the cache now checks that.
- A digest needs no secret, so masking verifies it. A wrong one becomes zeros, which the worker leaves alone.

## Encrypted cookies

Rails's default session is encrypted, so no signature can be erased and added again: somebody must decrypt it.

| Option | Result |
|---|---|
| Store production's ciphertext, and give the sandbox production's secret | Stores the personal data, and hands a candidate the secret. |
| Give agents `secret_key_base` | It also derives every other key of the application. |
| **Give agents the derived cookie key, in a file** | Chosen. An environment variable would reach every node that `up` starts. |

The decrypted cookie is stored in the signed form, so the rest of masking is unchanged. With the session store of Action Pack 6.1
and 40 users, half of whom had logged in before the capture, 180 of 180 requests matched. A wrong counter in the session was a
mismatch in all 40 requests that read it. In a run in which no cookie could be decrypted, those 20 users' 80 requests were inconclusive.
