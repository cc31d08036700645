# How the candidate is confined

## Problem

One escaped call is a real charge. No test can show that the chance is below one in a billion, so an
escape has to be impossible even when all of our own code is dead or wrong. The candidate must also
run unmodified, with production's hostnames and loopback sidecars, and without root.

Figures marked (prototype) come from throwaway experiments on Linux 7.3 with 4 shared cores.

## The boundary

| Option | Why not |
|---|---|
| Proxy variables, or hooks in the SDK | Advisory. A client that ignores them makes a real call. |
| Firewall rules on a namespace with a veth | Safe only while the rules are right and present. Needs root. |
| seccomp notification on `connect` | 22 µs became about 100 µs per `connect` (prototype), and it misses unconnected UDP. |
| **A network namespace with only `lo`** | Chosen. There is nothing to misconfigure: a test deletes the whole ruleset, and no canary is reached. |

Every address is local, so something has to decide what a connection meets. With 20,000 connections to
a closed port (prototype):

| Steering | Counted | Time | A service on :8080 that calls `inventory:8080` |
|---|---|---|---|
| None | 0 | 0.56 s | reaches itself |
| A raw socket that reads resets | 20,000 | 0.77 s | reaches itself |
| Redirect and `SO_ORIGINAL_DST` | 19,994 | 3.4 to 4.4 s | reaches the interceptor |
| **tproxy, a counting set, and reject** | 20,000 | 0.52 s | reaches the interceptor |

NAT is used only to alias several addresses to one server, because it turns on connection tracking.

## Holes in the obvious recipe

The prototype's canaries found three. A read-only bind mount still reaches unix sockets and FIFOs, so
directories go behind overlayfs. bubblewrap passes inherited sockets on, so the launcher closes them.
Started by root, the candidate could read root's private files, so the launcher changes to `nobody`.

The last fix breaks a checkout under `/root`. Copying the service was rejected for its size. The
launcher instead opens each mount as a detached tree while it is still root. ID-mapping every mount to
`nobody` would reopen the hole, so only a mount whose top directory is private is mapped.

## bubblewrap, and what we do around it

A native launcher started in 4 to 8 ms against bubblewrap's 10 to 16 (prototype). bubblewrap stayed,
because mounting over files in a foreign root is where launchers have their vulnerabilities. Three
things are ours:

- **Overlays.** `--tmp-overlay` has no size limit. Ours share one sized tmpfs, and their upper
  directories start with whiteouts for the key and the data directory. Mounting an empty file over a
  secret was rejected: it cannot hide a path that does not exist yet.
- **An outer PID namespace.** `--die-with-parent` takes effect only at the end of set-up, which leaves a
  window for an orphan. With bubblewrap as PID 1 there is none. A test kills the worker at 40 points of
  start-up, and no process remains.
- **Limits.** cgroups need root or delegation, and outlive a killed worker. Affinity, `RLIMIT_NPROC` and
  the tmpfs need neither. Memory has no equivalent: `RLIMIT_AS` breaks runtimes that reserve address
  space, and is per process. So the launcher samples its PID namespace, and confirms an excess with
  proportional sizes, since resident sizes count a forking server's pages once per child.
  That sampler inherited the candidate's niceness and CPUs, and slept 100 ms. It now keeps its own, and
  sleeps only as long as 32 GB/s would need to reach the limit. `RLIMIT_DATA` is the kernel's backstop.
  It ignores inaccessible reservations but counts whole thread stacks, so it is twice the limit plus
  1 GiB.
- **A cgroup for each service**, where the worker is alone in a writable one. The sampler stays, since
  it is all there is elsewhere, and it keeps `memory_bytes` the same on every host: `memory.max` also counts
  written files, so it is `memory_bytes` plus `scratch_bytes`. The launcher stays outside, to report the
  kill. `cpu.max` would add nothing to the affinity, but `cpu.weight` is needed, because niceness
  does not count between cgroups. Being alone is the kernel's condition for enabling controllers, and it
  keeps shadowtee from rearranging a cgroup that a shell or a job runner shares with it.
  The development machine has its memory controller on cgroup v1, which systemd no longer supports and
  which was not built for. So the test boots Debian's Linux 6.1 in QEMU. With the sampler paused, two
  processes that would take 320 MiB peaked at the limit of 108 MiB. That boot also showed that 6.1 needs
  the module `nft_objref`, which the error message did not list. A one-off boot with systemd 252 ran the
  shipped unit as an ordinary user: the controllers stayed enabled after `daemon-reload` and after a restart
  by `SIGKILL`, and a process that filled a memory file, which the sampler cannot see, was killed.

The worker spawns each launcher itself and passes it the namespaces. Spawning through the holder would
have needed a protocol for pipes, signals and exit statuses.

## Mistakes

- The self-check's directory had mode 0700. That worked as root and as an ordinary user, and failed as
  root without `CAP_SYS_ADMIN`, which is how containers run.
- A self-check that cannot fail proves nothing, so two tests run it against a sabotaged `bwrap`: one
  leaks a descriptor, and one mounts the lower directory in place of the overlay.
- We expected the HTTP parser to reject other protocols. After a partial read it waits for an empty
  line, so a Redis client hung. The first bytes are now checked before it runs.
