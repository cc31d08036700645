"""OPERATE-13: a dead snapshot node stops being a problem when the controller restarts.

Trigger: a live run with `database.snapshot.method = "follow"`. The snapshot node is killed, and
`status` says so. Then the controller restarts, as in an upgrade; a change of leader clears the
same registry.

Expected: `status` exits with 1 and `/healthz` is 503 until the node runs again. The run's
change log has stopped, no generation is cut, and the abandoned slot makes production keep WAL.
Actual: `status` exits with 0 and `/healthz` is 200.

Cause: `needs_snapshot_node` (crates/controller/src/health/runs.rs:13-19) is never true. It
reads `run.spec.database.snapshot`, which is `skip_serializing`
(crates/config/src/database.rs:40) and so always has its defaults on the controller. It would
also miss the automatic default, `method = None`.

--control does not restart the controller.
"""

import http.client
import signal
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check, wait_until


def check_health():
    with Deployment({"database.snapshot.method": "follow"}, has_database=True) as deployment:
        deployment.start_cluster()
        deployment.start_node("snapshot", "snapshot")
        wait_until(
            lambda: deployment.read_json("snapshot", "list"), "the first generation", 120, 0.5
        )
        if deployment.execute_sql("SELECT count(*) FROM pg_replication_slots") != "1":
            raise HarnessError("production is not followed")
        deployment.run_command("run", "start")
        deployment.stop_node("snapshot", signal.SIGKILL)
        wait_until(
            lambda: any("snapshot node" in problem for problem in deployment.list_problems()),
            "the problem",
            30,
            0.5,
        )
        if not IS_CONTROL:
            deployment.stop_node("controller-1")
            deployment.start_node("controller", "controller-1")
        time.sleep(20)
        problems = deployment.list_problems()
        connection = http.client.HTTPConnection(
            "127.0.0.1", deployment.get_port("controller-1-metrics"), timeout=30
        )
        connection.request("GET", "/healthz")
        return (
            any("snapshot node" in problem for problem in problems),
            "a problem that names the snapshot node",
            f"problems: {problems}; /healthz is {connection.getresponse().status}",
        )


run_check(check_health)
