# A shadow node's failure under `up` stopped the gateway (GATEWAY-5, GATEWAY-6)

- **Found by:** a tester (a model), of isolation and the user path.
- **How it showed:** After a log node was killed during the first snapshot, or the agent after the program's file had
  been replaced, `up` stopped every node, and users were refused.
- **Cause:** Any exit of a node during the start, any error of the snapshot, and any failed restart ended `up`. A
  restart executed the path of the program, which no longer existed. `setup` also stopped its proxies before its trial,
  and `up` killed a draining proxy after 10 s instead of `drain_timeout`.
- **Fix:** Nodes are restarted in every phase, from `/proc/self/exe`, and a failed restart is tried again. A proxy
  signals its first connection to its parent. From then on, a failed start is a problem that `up` prints, and only a
  signal ends it. Before that, `up` still exits with the cause, once a node has exited twice. `setup` runs its proxies
  until it exits.
- **Rejected:** Starting the proxies last: each restart of `up` would refuse users for the whole snapshot. Never
  exiting: a script could no longer tell a wrong `source_url` from the exit status.
- **Cost:** A node that cannot start is reported after 2 s instead of at once. The snapshot node repeats a failed
  snapshot, within its limits on reading production, and `up` starts the run once a new generation exists.
- **Test:** `a_gateway_with_clients_outlives_a_failed_start_of_up` in `crates/shadowtee/tests/cli/cluster.rs`, and
  `log_crash_during_snapshot_stops_gateway.py` and `agent_crash_after_upgrade_stops_gateway.py` in
  `tests/cases/gateway`.
  `setup_trial_stops_gateway.py` there covers the trial, and `up_starts_no_run_after_failed_snapshot.py` the later run.
