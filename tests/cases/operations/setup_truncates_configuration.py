"""ADMIN-10: `setup` on a full disk destroys `shadowtee.toml`.

Trigger: the file system of the configuration has no free block, and the session key that `setup`
adds makes the file need one more.
Expected: `setup` fails, and the file is unchanged.
Actual: the file is cut off at a block boundary, and its last sections are lost.
Cause: `write_file` (crates/shadowtee/src/commands/setup.rs) truncates and rewrites the file in place.

--control leaves free space.
"""

import contextlib
import shutil
import subprocess
import time

from deployment import IS_CONTROL, Deployment, is_listening, run_check, wait_until

BLOCK_BYTES = 4096


def check_setup():
    settings = {"capture.session_key": None}
    with Deployment(settings=settings, log_count=1) as deployment:
        directory = deployment.directory / "etc"
        directory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", directory], check=True)
        deployment.callback(subprocess.run, ["umount", "--lazy", directory])
        deployment.settings["cluster.data_directory"] = str(deployment.directory / "data")
        deployment.start_production()
        text = (
            "capture.sample_ratio = 1.0\n" + (deployment.directory / "shadowtee.toml").read_text()
        )
        path = directory / "shadowtee.toml"
        path.write_text("#".ljust(BLOCK_BYTES - len(text) - 1, "-") + "\n" + text)
        if not IS_CONTROL:
            with contextlib.suppress(OSError):
                (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free))
        command = [deployment.binary, "setup", "--config", path, "--duration", "4s"]
        setup = deployment.start_process(command)
        wait_until(lambda: is_listening(deployment.get_port("gateway")), "the gateway")
        time.sleep(1)
        for index in range(60):
            headers = {"x-customer-id": str(index % 10)}
            deployment.send_request("GET", "/items/1", "session", headers=headers)
        exit_status = setup.wait()
        lost_lines = set(text.splitlines()) - set(path.read_text().splitlines())
        return not lost_lines, "no lost line", f"exit status {exit_status}, lost {lost_lines}"


run_check(check_setup)
