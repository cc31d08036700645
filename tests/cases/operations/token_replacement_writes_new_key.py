"""ADMIN-7: the manual's steps to replace a UI token write a new masking key and an empty policy,
and the next `apply` on that host stops all capturing.

Trigger: a controller's host has the files that the manual lists for it, so no key and no policy.
The operator deletes `ui-admin.token` and runs `shadowtee init`, as docs/operations.md says. Later
somebody runs `apply` there, while no run is live.
Expected: "gateways, log nodes and controllers hold no key", and `apply` fails for lack of one.
Actual: `init` writes a random key and the starter policy, `apply` activates both, and every
later request is dropped.
Cause: crates/shadowtee/src/commands/init.rs writes every missing file, also for a cluster whose
credentials exist.

--control leaves out `init`.
"""

import shutil

from log_cluster import IS_CONTROL, poll_until, run_test

REQUEST_COUNT = 50


def check_capturing(cluster):
    cluster.start_all()
    host_directory = cluster.directory / "controller-host"
    shutil.copytree(cluster.directory / "credentials", host_directory / "credentials")
    shutil.copy(cluster.directory / "shadowtee.toml", host_directory)
    (host_directory / "credentials/ui-admin.token").unlink()
    if not IS_CONTROL:
        print(cluster.run_command("init", str(host_directory), must_succeed=True).stdout)
    result = cluster.run_command("apply", "--config", str(host_directory / "shadowtee.toml"))
    poll_until(lambda: cluster.run_command("status").returncode, 3)
    cluster.send_requests("new", REQUEST_COUNT)
    totals = cluster.wait_for_settlement()
    has_key = (host_directory / "masking.key").exists()
    return totals["saved"] == REQUEST_COUNT and not has_key, (
        f"expected no new key and {REQUEST_COUNT} captures; actual new key = {has_key}, `apply` "
        f"exit status {result.returncode}, {totals}"
    )


run_test(check_capturing, log_count=1, shard_count=1)
