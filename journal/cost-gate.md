# The gate on cost

**Problem.** On pretix, a candidate with 21 times the queries and 48 times the median latency passed the gate, and a list of three items
showed a latency of 3.2 s, which was a process's first request. The gate must catch the first without ever failing a version against itself.

The options below were compared by reasoning unless they have a number.

## What to gate on

| Option | Result |
|---|---|
| Latency | Rejected. It includes the wait for a CPU, which differs between two sandboxes on a loaded machine, and the worker's own steps of virtual time. |
| Totals of each route, with a ratio | Rejected alone. One cold cache or one restart can double a short run's total. |
| A sign test over paired requests | Rejected alone. It needs independent requests, but one process's empty cache, or one job's phase, affects many in a row. |
| Paired requests, and a confirmation on other processes | Chosen. The pairs show that the route as a whole is more expensive. The confirmation, after a warming execution, shows that the code is the cause. |

The confirmation needs the candidate's least value above the control's greatest. That bound needs no assumption about the distribution: 1 / C(2n, n)
for n executions. An increase in every pair alone would give only 2⁻ⁿ for a cost with a long tail. The price is five more pairs of processes, once for each
route that has an increase, and they are those that confirm mismatches.

A spare pair lacks the session's memory. The session was first repeated only if the control's status changed, so an empty cart hid a query for each item (CLOCKED-1). Now a confirmation that
fails is made again with the session's earlier requests. One repetition of the session would measure a cold cache, and repeating only the request would measure a consumed cart, so the
whole session runs three times on each pair, and the first does not count. For CPU time that needs a control whose result has changed, so chance alone starts no further processes.

## Where to count

- **Statements** are normalized in the extension, so no value reaches the worker, and the counts are in the branch's shared memory, which costs no round trip.
  PostgreSQL's query ID would need `compute_query_id`, differs between servers, and gives no text.
- **Rows** are counted in a variable of the backend, and added to shared memory before it becomes idle, so a scan has no atomic operation for each row.
- **Jobs** were first to be learned from executions without a request, but those happen only for jobs that write. A poller's statements also appear after
  the response, which costs nothing to observe. They are subtracted only from a request during which virtual time passed.
- **CPU time.** The idle check already reads each thread's run time, but loses a thread that ends, which is all of a thread-per-request server's work.
  `/proc/PID/stat` has such threads, in steps of 10 ms. The process's CPU clock has them in nanoseconds, for one system call. It needs the host's process
  IDs, which are listed once in 64 executions.
