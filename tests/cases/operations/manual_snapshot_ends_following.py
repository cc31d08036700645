"""OPERATE-15: once the snapshot node has been restarted, a `snapshot create` leaves new
sessions without a change log for a day.

Trigger: the node follows production, and is restarted with SIGTERM. Later the operator uses
`snapshot create`, as the documents say after an upgrade or a change of the policy.
`min_interval` is 2 s instead of 10 minutes.

Expected: "If it follows production, it also cuts one when the newest has no change log to
continue ... after `min_interval`". Requests that read rows of another writer then match.
Actual: no generation is cut until `interval` (24 h), `status` has no problem, and those
requests are all inconclusive.

Cause: `is_superseded_by` (crates/snapshot/src/generator.rs:73-75) needs `last_timestamp`, which
is None after `Follower::resume`.

--control does not restart the node.
"""

import time

from deployment import IS_CONTROL, Deployment, run_check, wait_until


def check_following():
    with Deployment({"database.snapshot.min_interval": "2s"}, has_database=True) as deployment:

        def count_generations():
            return len(deployment.read_json("snapshot", "list"))

        deployment.start_cluster()
        deployment.start_node("snapshot", "snapshot")
        wait_until(count_generations, "the first generation", 120, 0.5)
        if not IS_CONTROL:
            deployment.stop_node("snapshot")
            deployment.start_node("snapshot", "snapshot")
            time.sleep(8)
        deployment.run_command("snapshot", "create")
        deadline = time.monotonic() + 40
        while count_generations() < 3 and time.monotonic() < deadline:
            time.sleep(0.5)
        deployment.run_command("run", "start")
        for cart_id in range(10):
            deployment.execute_sql(
                f"INSERT INTO cart_lines (cart_id, quantity) VALUES ({cart_id}, 3)"
            )
            time.sleep(0.2)
            deployment.send_request("GET", f"/carts/{cart_id}", f"s{cart_id}")
        deployment.run_command("run", "stop", "--wait")
        verdict_counts = deployment.count_verdicts(1)
        return (
            verdict_counts == {"match": 10},
            "3 generations and 10 matches",
            f"{count_generations()} generations and {verdict_counts}; problems: {deployment.list_problems()}",
        )


run_check(check_following)
