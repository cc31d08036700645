# What no follower can know

Each row has two situations that are equal in everything that shadowtee can read, and that need different actions. Nothing was built for them. [L1](restored-voter.md) has its own page.

| ID | Situation 1 | Situation 2 | Why neither action is safe in both |
|---|---|---|---|
| SOURCE-4 | The source streams from a standby whose primary is idle | That standby's link to the primary is broken | The source has the same WAL, receiver and keepalives. Refusing the copy stops the generations of every idle primary. `primary_url` tells them apart, and connecting upstream without it would read further than the settings say |
| OPERATOR-11 | The primary vacuums its catalog while a standby without a physical slot is down for a restart | That standby is gone for good | The primary has no record of the follower in either, so it removes the rows that decoding needs. Only a slot on the primary prevents that, and shadowtee creates nothing there |
| RUNBOOK-10 | The log is restored, and the former snapshot host is lost | Production committed nothing in that time | The changes exist nowhere: production has been told to discard them |
| OPERATOR-9, MAINT-3 | The controllers and the log are restored, and no agent has its cache | All of them were stopped at the time of the backup | Every file is equal. Refusing the stored policy in the first would stop capturing after each reboot in the second. `policy.toml` is no evidence, since it is edited before `apply` |
| E2 | An upstream closes a connection without reading a `POST` | It reads and executes it, and then closes | The proxy sees the same bytes and the same close. Repeating it executes the second twice ([CONNECT-28](bugs/connect-28-post-sent-twice.md)) |
| CALLER-8 | A provider refuses a recorder's connection, and the caller would retry a refusal for seconds | The caller would switch to another provider at once | Both send the same call, and the recorder has accepted it before it knows the provider. Retrying the connection delays the second's users by `connect_timeout` for a whole outage, or delivers the call after its caller has timed out and switched |

## The device files (GATEWAY-3)

A lock belongs to an inode. A user namespace can neither create a device node nor mount a file system on which one works, so `/dev/null` must be one of the host's inodes. A regular file or a FIFO in its place
does not discard writes. A seccomp filter sees a descriptor's number and not its file, and refusing every lock breaks SQLite. The lock matters only to a production process on the worker's host that
locks a device file too.
