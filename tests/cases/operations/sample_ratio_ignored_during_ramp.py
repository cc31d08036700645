"""OPERATE-14: `apply --sample-ratio` does not override a `sample_ramp` in progress, but says
that it has.

Trigger: `[capture]` ramps from 0.5 to 1 over an hour. The operator backs off with `apply
--sample-ratio 0`.

Expected: "copying 0.00% of sessions", and no request is copied.
Actual: it prints that line, and about half of the sessions are still copied.

Cause: `SettingsChange::Adjust` (crates/cluster/src/settings.rs:48-55) keeps `sample_ramp`,
which `CaptureConfig::get_sample_ratio` (crates/config/src/capture.rs:69-79) prefers.
crates/shadowtee/src/commands/apply.rs:61 prints `sample_ratio`.

--control has no ramp.
"""

import time

from deployment import IS_CONTROL, Deployment, run_check


def check_sample_ratio():
    ramp = {
        "start": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()),
        "duration": "1h",
        "initial_ratio": 0.5,
    }
    with Deployment({"capture.sample_ramp": None if IS_CONTROL else ramp}) as deployment:
        deployment.start_cluster()
        message = deployment.run_command("apply", "--sample-ratio", "0").stdout.strip()
        time.sleep(4)
        deployment.send_item_requests(200)
        copied_count = len(deployment.read_json_lines("capture", "export"))
        return (
            copied_count == 0,
            "0 of 200 sessions copied",
            f"{copied_count} copied after {message!r}",
        )


run_check(check_sample_ratio)
