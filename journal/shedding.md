# Shedding whole sessions

## Problem

Dropping requests at a full ring damages nearly every session. Gateways must shed the same sessions
without talking to each other, and the threshold must hold still, since every session in the band
through which it moves is damaged.

## Options

`cargo bench -p shadowtee-tee --bench shedding`: 3 real rings, a simulated clock, 120 s at 3x
overload, and ten-request sessions that hop between gateways.

| Option | Requests read | Sessions complete |
|---|---|---|
| Drop at a full ring | 34.2% | 0.004% |
| **Keep a share proportional to the room left** | 33.9% | 29.6% |

The ceiling is the share of requests read. Additive increase with multiplicative decrease was not
built, because it oscillates by design. A proportional controller on a queue settles without
undershoot, at the price of a standing backlog, so the backlog's age counts as pressure too.

A plain proportional controller would shed everything after a pause of the agent, when the backlog
is old but draining, and then take 20 s to recover. So the share falls only while the pressure rises
between two updates during which the agent ran.
