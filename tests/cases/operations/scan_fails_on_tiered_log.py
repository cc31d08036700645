"""TOOL-4: `scan` exits with 2, and reports nothing, on every host whose log node has a tiered
object.

Trigger: a log that is older than `storage.tier_after` (2 hours by default, 1 s here), without
an object store. The policy keeps a planted value, so `scan --values` must find it.
Control: the default `tier_after`.
Cause: an object starts with a zstd frame and continues with other sections. audit/src/scan
decompresses every file with that magic number as one stream, and the first decoding error ends
the command.
"""

import time

from deployment import IS_CONTROL, Deployment, run_check, wait_until

PLANTED_VALUE = "90210555123"


def check_scan():
    with Deployment(
        {"storage.tier_after": None if IS_CONTROL else "1s", "worker.worker-1": None}, log_count=1
    ) as deployment:
        deployment.start_cluster()
        deployment.send_item_requests(20, item_id=PLANTED_VALUE)
        time.sleep(4)
        wait_until(
            lambda: IS_CONTROL or list(deployment.directory.glob("data/log/*/*-objects/*.object")),
            "a tiered object",
        )
        (deployment.directory / "planted.txt").write_text(PLANTED_VALUE + "\n")
        result = deployment.run_command("scan", "--values", "planted.txt", is_checked=False)
        return (
            result.returncode == 1,
            "exit status 1, with the planted value's locations",
            f"exit status {result.returncode}: {result.stderr.strip()}",
        )


run_check(check_scan)
