# The promise check did not reap orphans (ZOMBIE-1)

- **Found by:** the promise check.
- **How it showed:** After 11 minutes with lanes, its PID 1 had over 5,600 zombies, of the machine's 32,768 process IDs.
- **Cause:** The harness was PID 1 of its namespace, and waited only for its own children.
- **Fix:** A shell is PID 1. The workload, limits and checks are unchanged.
- **Test:** None.
