# A cookie that rotates at login

## Problem

With `session_key = { cookie = ... }`, the hash of the cookie selects the slot, the sample and the
sandbox. Most frameworks replace the cookie at login, and client-side sessions replace it at every
change. The login then moved to the new cookie's session, in another sandbox than the guest's cart,
and carried a cookie that this sandbox had never issued.

The new value is random, so no function of one request maps it to the old one. Something has to
remember the pair, or the client has to carry it.

## Options

These were reasoned through, and the last two were built.

| Option | Why not |
|---|---|
| Every tee remembers the pairs that it saw | With two gateways, the requests after the login are split between two sessions, and half of them lose the login too. That is worse than starting a new session, and it breaks per-session order. |
| Agents broadcast pairs, and hold captures until a watermark | Sound and off the user path, but every agent needs every live session: 10 million pairs are 320 MB against a budget of 128 MiB. One slow agent would delay all. Tees would still sample by the new cookie. |
| Agents look each unknown cookie up in the log | Behind 300 gateways nearly every request is unknown to its agent, so this is a read for each capture. |
| The tee sets a cookie of its own | Sound at any size, but mirroring would change production's responses. A load balancer's cookie does the same and already works as the key. |
| Choose the slot by client address | A phone changes its address within a session. |
| The agent remembers the pairs of its host | Covers several processes on a host. But it drains each ring in turn, so it can read the next request before the login, and the tee has already sampled and chosen the slot of the calls. |
| **The worker follows a link from the login to the old session** | Sound at any size with no shared state, since the old session is in the log's closed past. It does not fix sampling, and it executes the guest's requests a second time. Chosen for several gateways. |
| **The tee remembers the pairs, only while it is the sole gateway** | Chosen for one gateway |

## One gateway

The tee records the pair at the response head, before the client can send the new cookie, so there
is no race. It does so for excluded, unsampled and dropped requests too, which keeps sampling by
whole sessions.

"Sole gateway" is observed, not configured. The first idea was to count the `[agent.NAME]` sections,
but sidecars share one name. Agents therefore report the IDs of their tees to the controller. A tee
counts as a gateway until it is known to be a recorder, so doubt turns the feature off. When a second
gateway appears, the first learns of it within a heartbeat. A session that was continued until then goes
on as a new one without its login, like a session that began before the capture.

The first design joined every pair. A client-side session gives every guest the same value, for
example that of `{}`, which would have chained all users into one serial session. So each cookie is
continued once, and never moves to another session.

## Several gateways

Only the tee's table existed at first, so a second gateway split every session at its login. In
`known_b4_cookie_rotation.py`, five visitors were ten sessions, and no read after a login matched.

The login is saved under the new cookie. The agent adds the old cookie's slot and session to it, and
writes a 27-byte marker with the same timestamp to the old slot. A partition that meets an unknown
session follows the link backward, as a part of the lookup that rebuilds sessions after a failover. It
gives the requests the first cookie's session, and repeats those that it has not executed itself. So
the same partition, another partition and a new owner are one case, and no engine knows of rotations.

| Alternative, none of them built | Why not |
|---|---|
| The first cookie's partition fetches the later cookies' requests, which would repeat nothing | The ledger counts a capture as pending by the cursor of its own slot, so the totals would not reconcile. Every chunk would also need a lookup for every live session. |
| A shard redirects the new cookie's appends | The next request can reach the log through another gateway before the login does. |
| A field in the record's header, or a new kind of record | It changes the batch, the index and the tiered object. A pseudo-header and a gap under a derived session change no format. |
| Only the backward link | Verdicts name the first session, from which `replay --session` could not find the rest. Nor would anything show that a cookie was continued before. |
| An ordinary gap as the marker | A dropped request of the guest would look like an earlier login, and prevent the join. |
| Deleting the tee's table | Sampling by whole sessions would go. A cookie that every response replaces would repeat the session at nearly every request, which is also why the worker follows only 8 rotations. |

`rotated_cookie_continues_session_across_shards.py` has two gateways, two shards, state in memory, three
cookies for each visitor and a killed worker. All 88 requests match on production's version, and all 12
reads mismatch on a version that loses the cart at a login.

The cost was not measured. The first capture of each session is decoded once more. A chunk with logins
needs one lookup of markers and one search of histories for each step backward, and its partition waits
while a previous cookie's shard is unavailable. A client that returns to an earlier cookie continues
that cookie's session without the requests in between.
