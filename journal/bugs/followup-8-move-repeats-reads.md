# One Redis write makes a move repeat all of a session's reads (FOLLOWUP-8, open)

- **Found by:** a tester (a model), whose part was the fixes.
- **How it showed:** Four sessions each made one `SET` and 300 reads of a row. After a worker's restart, their next verdicts took 17.5 s. They took 3.9 s without the `SET`, and 3.8 s before
  the [fix of LEDGER-2](ledger-2-moved-session-lacks-writes.md). Each figure is from one run on an overloaded machine.
- **Cause:** `prepare_session` (`replay/src/engine/request/repetition.rs`) repeats every earlier request if `lacks_writes` is set. An attachment says that the session has such a write, but not which request made it.
- **Not fixed:** A request that wrote nothing need not be repeated, unless the service's memory depends on it. That was not tried.
- **Test:** None.
