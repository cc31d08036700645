# The virtual wall clock

## The problem

A service that was replayed later saw the real time. An opening-hours bug that gave 12 mismatches live gave
12 matches when the same range was replayed. The service is unmodified, may be linked statically, and
runs without privileges.

## Options

The first four rows were measured with C prototypes.

| Option | Result |
|---|---|
| A time namespace | Not built: it cannot shift `CLOCK_REALTIME`. |
| A preloaded library, or libfaketime | 32 and 92 ns per read. Static Go, static C, `rustix` and any child with an empty environment stay on the real clock. |
| Rewrite `AT_SYSINFO_EHDR` in a loader | Not built: the next `exec`, such as that of `sh -c`, loses the clock. |
| Patch the vDSO's symbols at each `exec` | 35 ns per read, in every runtime. But a 200 ms wait on an absolute deadline returned at once. |
| **The same, with a seccomp filter that stops raw reads and absolute deadlines** | Chosen. [Performance](earlier-figures.md#virtual-clock-and-idle-detection) has its cost. |

## Where the tracer runs

| Option | Why not |
|---|---|
| In the launcher | It has capabilities over the network namespace, and cannot start a thread once it has unshared the PID namespace. Its memory checks would stall every stopped thread. |
| Inside bubblewrap | The service could see it, and an image need not have the libraries that it needs. |
| **As bubblewrap's parent, PID 1 of the outer PID namespace** | Chosen. The service cannot name it, and the tree dies with it. |

bubblewrap must not fork before the tracer has attached. It first reads further arguments from a pipe, which
the tracer closes after `PTRACE_SEIZE`. That needs no `fork` in Rust.

## How a process gets the page

A file on the host would be left behind by a killed worker, and one file for each process tree would make
a step of the clock several stores that are not atomic. A memfd cannot be bind-mounted. So bubblewrap's reaper keeps
the memfd open (`--sync-fd`), and each program maps `/proc/1/fd/N`. The service can open that path for writing.
Without `F_SEAL_FUTURE_WRITE`, the test changed the clock with `write`, `fallocate` and `mmap`.

The prototype injected three system calls and waited for each, during which no other thread was served. Now the
process runs a few instructions that map the page and end in a traced call, so the tracer never waits for one thread. If
the mapping fails, reads fall back to the traced system call, which is slow but right.

## What failed

- **Starvation.** `wait` reports the newest tracee first. With 16 processes that made raw `time` calls in a loop, an
  older one did not finish 2,000 calls in 3 minutes. The tracer now collects all stops before it handles any.
- **The container profile.** `worker-seccomp.json` denied `ptrace` and `process_vm_readv`. The first version also took any
  failure to read a deadline for a bad pointer, so a host that denied only the latter would have left deadlines
  untranslated. Both calls are now checked before the program starts.
- **Certificates** began 30 days before the real time, so TLS failed on older captures.

AArch64 needs its own payload and register access, and no machine was available to test them. It gets an error.
