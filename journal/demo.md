# The demo checks from the outside

## Where it lives

The demo could have called the product's crates, which would be less code. It is instead part of
the example, which depends on no shadowtee crate, and `shadowtee demo` executes it. So it can use
only `shadowtee.toml` and the public commands, and what works in it works for a user.

## Ground truth

The traffic generator knows each order's size, so it knows which requests trigger which planted
regression. The demo joins that with the per-request verdicts on `x-request-id`. Counting difference
groups would have passed the first run, which was wrong.

## What the first runs found

The first run, 911 requests, found all three regressions and nothing else, and still failed.

- **Six inconclusive verdicts, and in one rerun a false mismatch.** All belonged to cart 111 and
  order 1111. `redact` turns digits into ones, and the comparison recognized a redacted value by its
  text, so these two real IDs were never mapped.
- **Planted phone numbers in the shadow's files.** The first guess was a leak. Most were chance: a
  phone's token keeps its prefix, so 5,000 numbers among 10 million are each other's tokens a few
  times. The check now masks the planted values, leaves out those that are also tokens (9 to 13 of
  20,001), and fails if that is more than 1%.
- **The provider's key in the controller's log.** This one was real, and the demo's own fault: it
  gave the sandboxes production's whole environment, and a run stores its services' configuration.
  A sandbox needs no real secret, so it now gets none.

A later run reported one of 522 wrong totals as a `match`. Its key was not kept, so the cause is
inferred, and a unit test reproduces it. The candidate's value counted as equal if its token equalled
production's value, which for a four-digit amount happens by chance once in 9,000 times. That rule is
now skipped where the control has production's value literally. A run without a control still has
the chance.
