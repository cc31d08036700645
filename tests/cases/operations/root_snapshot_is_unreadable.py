"""UPKEEP-7: with the package's user, `sudo shadowtee snapshot create` registers a generation that
no node can read.

Trigger: the nodes run as an unprivileged user, as under the systemd units. Root runs
`snapshot create`, and then the snapshot node and a run are started.
Expected: "They work as root or not", so the later requests are compared.
Control: that user runs `snapshot create`.
Cause: `create_generation` (shadowtee/src/commands/snapshot/create.rs) builds the snapshot with the
command's own owner and private modes. The fix of DEPLOY-2 covers only `init` and `key generate`.
"""

import shutil
import subprocess
import time

from deployment import IS_CONTROL, Deployment, run_check, wait_until

SERVICE_USER_ID = 987
REQUEST_COUNT = 20


def check_snapshot():
    with Deployment({"database.snapshot.method": "copy"}, has_database=True) as deployment:
        directory = deployment.directory
        deployment.start_production()
        shutil.copy(deployment.binary, directory / "shadowtee")
        deployment.binary = directory / "unprivileged-shadowtee"
        deployment.binary.write_text(
            f"#!/bin/sh\nexport TMPDIR={directory}/tmp\n"
            f"exec setpriv --reuid {SERVICE_USER_ID} --regid {SERVICE_USER_ID} "
            f'--clear-groups {directory}/shadowtee "$@"\n'
        )
        deployment.binary.chmod(0o755)
        (directory / "data").mkdir()
        (directory / "tmp").mkdir()
        owner = f"{SERVICE_USER_ID}:{SERVICE_USER_ID}"
        command = ["chown", "-R", owner, "data", "tmp", "credentials", "masking.key"]
        subprocess.run(command, cwd=directory, check=True)
        for role in ("log", "controller", "agent", "worker", "gateway"):
            for name in deployment.list_names(role):
                deployment.start_node(role, name)
        deployment.run_command("apply")
        deployment.wait_until_healthy()
        binary = deployment.binary if IS_CONTROL else deployment.current_binary
        result = deployment.run_command("snapshot", "create", binary=binary, is_checked=False)
        print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
        deployment.start_node("snapshot", "snapshot")
        wait_until(lambda: deployment.read_json("snapshot", "list"), "a generation")
        deployment.run_command("run", "start")
        for index in range(REQUEST_COUNT):
            deployment.send_request("POST", f"/carts/{index}", f"s{index}", {"quantity": 1})
        deployment.run_command("run", "stop")
        deadline = time.monotonic() + 90
        while time.monotonic() < deadline:
            if deployment.read_json("run", "list")[0]["state"] == "finished":
                break
            time.sleep(1)
        expected, verdicts = {"match": REQUEST_COUNT}, deployment.count_verdicts(1)
        return verdicts == expected, expected, f"{verdicts}, {deployment.list_problems()}"


run_check(check_snapshot)
