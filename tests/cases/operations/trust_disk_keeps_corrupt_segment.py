"""OPERATE-16: `--trust-disk` does not accept the loss of an entry in a sealed segment: readers
wait for it for ever.

Trigger: a log with one replica has one corrupt byte in a sealed segment before its checkpoint.
The node refuses to start and says "accept the loss by starting this node with --trust-disk".
The operator does that.

Expected: the captures of the damaged entry or segment are lost, and the others can be exported
and replayed.
Actual: `capture export` fails ("no reachable replica has an intact copy"), and writes no
capture. A run over the range never finishes.
The next start without the option is refused again.

Cause (inferred): the option only skips the check at startup
(crates/replication/src/store/sole_copy.rs `find_lost_entry`). The entries stay in the index,
and reads and `repair_segments` (crates/replication/src/backfill.rs:27-66) wait for a peer that
does not exist.

--control corrupts nothing.
"""

import os
import subprocess
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check

POLICY = '[inbound."POST /uploads/{upload_id}"]\nkeep = ["path.upload_id", "request.content", "response.status"]\n'
LETTER_TABLE = bytes(b"abcdefghijklmnopqrstuvwxyz ,.;!?"[index % 32] for index in range(256))


def check_trust_disk():
    with Deployment(
        {"storage.retention_bytes": "4MiB", "replay.idle_timeout": "1s"}, policy=POLICY, log_count=1
    ) as deployment:
        deployment.start_cluster()
        for index in range(500):
            deployment.send_request(
                "POST",
                f"/uploads/{index}",
                f"s{index}",
                {"content": os.urandom(20_000).translate(LETTER_TABLE).decode()},
            )
            time.sleep(0.02)
        time.sleep(6)
        captures = deployment.read_json_lines("capture", "export")
        deployment.stop_node("log-1")
        segments = sorted(
            (deployment.directory / "data" / "log" / "log-1" / "shard-0").glob("*.segment")
        )
        if len(segments) < 4:
            raise HarnessError(f"only {len(segments)} segments are sealed")
        if not IS_CONTROL:
            segment = segments[len(segments) // 2]
            content = bytearray(segment.read_bytes())
            content[len(content) // 2] ^= 0xFF
            segment.write_bytes(content)
        deployment.start_node("log", "log-1", "--trust-disk")
        deployment.wait_until_ready("log", "log-1")
        export = deployment.run_command("capture", "export", is_checked=False)
        export_count, minimum_count = len(export.stdout.splitlines()), len(captures) * 2 // 3
        try:
            arguments = (
                "run",
                "start",
                "--from",
                captures[0]["time"],
                "--to",
                captures[-1]["time"],
                "--wait",
            )
            run_outcome = f"exits with {deployment.run_command(*arguments, is_checked=False, timeout_seconds=90).returncode}"
        except subprocess.TimeoutExpired:
            run_outcome = "has not returned after 90 s"
        return (
            export_count >= minimum_count and run_outcome == "exits with 0",
            f"at least {minimum_count} of {len(captures)} captures exported, and a finished run",
            f"{export_count} exported ({export.stderr.strip()[-120:]}); `run start --wait` {run_outcome}",
        )


run_check(check_trust_disk)
