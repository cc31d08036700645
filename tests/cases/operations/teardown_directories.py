"""OPERATE-11: `teardown --yes` trusts the names of six subdirectories, so it removes too little
or too much.

Trigger, after the nodes are stopped:
    default      data/log is a symbolic link to a larger disk.
    --mount      data/log is a mount point, as for a dedicated log disk. This needs the right to
    mount a tmpfs.
    --foreign    `cluster.data_directory` is a shared volume whose log/ and snapshots/ also hold
    files of other programs.

Expected: all captures are removed, and nothing that shadowtee did not create.
Actual:
    default      It prints "Removed captures and verdicts" and exits with 0, but removes only
    the link. Every segment stays.
    --mount      It exits with 2 at data/log (EBUSY), however often it is repeated. The
    controller's runs, the snapshots and
                 the overlays are never removed.
    --foreign    It deletes the other programs' files and exits with 0.

Cause: crates/shadowtee/src/commands/teardown.rs:97-107 calls `remove_dir_all` on each of
SUBDIRECTORIES, and does not look at what is inside.

--control uses a plain data directory.
"""

import subprocess
import sys

from deployment import IS_CONTROL, Deployment, HarnessError, run_check


def check_teardown():
    with Deployment() as deployment:
        data_directory, log_disk, foreign_paths = (
            deployment.directory / "data",
            deployment.directory / "log-disk",
            [],
        )
        data_directory.mkdir()
        if IS_CONTROL:
            pass
        elif "--mount" in sys.argv:
            (data_directory / "log").mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", data_directory / "log"],
                check=True,
            )
            deployment.callback(subprocess.run, ["umount", data_directory / "log"])
        elif "--foreign" in sys.argv:
            foreign_paths = [
                data_directory / "log" / "checkout-access.log",
                data_directory / "snapshots" / "orders-nightly.dump",
            ]
            for path in foreign_paths:
                path.parent.mkdir()
                path.write_text("written by another program\n")
        else:
            log_disk.mkdir()
            (data_directory / "log").symlink_to(log_disk)
        deployment.start_cluster()
        deployment.send_item_requests(20)
        if len(deployment.read_json_lines("capture", "export")) != 20:
            raise HarnessError("the 20 requests are not saved")
        for name in reversed(list(deployment.nodes)):
            deployment.stop_node(name)
        result = deployment.run_command("teardown", "--yes", is_checked=False)
        print(result.stdout, result.stderr)
        if result.returncode != 0:
            result = deployment.run_command("teardown", "--yes", is_checked=False)
        remaining_paths = [
            str(path.relative_to(deployment.directory))
            for root in (data_directory, log_disk)
            for path in root.rglob("*.open")
        ]
        deleted_names = [path.name for path in foreign_paths if not path.exists()]
        return (
            not remaining_paths and not deleted_names,
            "no segment remains, and no file of another program is deleted",
            f"exit status {result.returncode}; remaining segments: {remaining_paths}; deleted files of other programs: {deleted_names}",
        )


run_check(check_teardown)
