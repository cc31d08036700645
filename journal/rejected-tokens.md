# Replaying a token that production rejected

**Problem.** The worker re-signed every masked JWT. A token with a bad signature became valid, so both
sides executed a request that production had refused. With a control that was `control_differs`, plus
writes that spoiled the session. Without one it was a false mismatch. A candidate that had stopped checking
signatures could never be found. A token that the service had issued in the session was replaced by the
side's own, newer one even when production had refused it as expired.

## Options

| Option | Result |
|---|---|
| Verify in the agent | Exact, but every gateway host would need production's HMAC secret. Not built. |
| Probe the control with an invalid signature first | Exact for most services, but it sends a request twice to one overlay. Not built. |
| Always sign, and call every 401 or 403 inconclusive | Never wrong, but the refused request still runs, and authentication is never tested. |
| Never sign after a 401 or 403 | A valid token that lacks a permission would test the signature check, so a removed permission check could be a `match`. |
| **Invalid after a 401, valid after a 403, inconclusive if that does not reproduce the status** | Chosen. It follows RFC 6750, and `rejection_statuses` covers the services that do not. |

## Two refinements

A revoked token also gets a 401. So a token that production has accepted stays valid. The first design
counted acceptance on any route, which is wrong for a client that sends a token from a rotated key to a
public route first. Acceptance is now per route, in a 64-bit filter. A false positive costs an inconclusive
verdict.

A token with an altered signature had the same masked form as the original, and so inherited its
acceptance. The masked signature now has 48 bits of a keyed digest, which cannot restore a credential.

## What remains

A valid token that is rejected at its first use on a route is replayed with an invalid signature. If the
service answers both cases identically, the request matches without running the check that rejected it.
[M14](bugs/m14-revoked-token.md) later fixed that for runs with a control.
