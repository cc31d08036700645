"""TOOL-16: `calibrate` copies a private shadowtee.toml, which has production's `source_url`, to
a world-readable file.

Trigger: shadowtee.toml has mode 0600, the umask is 022, and `calibrate` proposes a rule. Its
advice, `mv`, then makes the configuration itself world-readable.
Control: the umask is 077.
Cause: commands/setup.rs `write_file` creates the file with the default mode.
"""

import os
import stat

from deployment import IS_CONTROL, Deployment, run_check

POLICY = (
    '[inbound."GET /items/{item_id}"]\nkeep = ["path.item_id", "response.price", "response.host"]\n'
)


def check_mode():
    with Deployment(policy=POLICY, log_count=1) as deployment:
        path = deployment.directory / "service" / "service.py"
        # Only production has DISPATCH_SECRET, so this field differs in both sandboxes.
        path.write_text(
            path.read_text().replace(
                '{"price": ',
                '{"host": "one" if "DISPATCH_SECRET" in os.environ else "two", "price": ',
            )
        )
        deployment.start_cluster()
        (deployment.directory / "shadowtee.toml").chmod(0o600)
        deployment.run_command("run", "start")
        deployment.send_item_requests(6)
        deployment.run_command("run", "stop", "--wait")
        os.umask(0o077 if IS_CONTROL else 0o022)
        print(deployment.run_command("calibrate").stdout)
        mode = stat.S_IMODE((deployment.directory / "shadowtee.proposed.toml").stat().st_mode)
        return mode == 0o600, "mode 0o600", oct(mode)


run_check(check_mode)
