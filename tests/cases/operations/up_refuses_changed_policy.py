"""OPERATE-17: after an edit of policy.toml, `up` exits with advice that cannot be followed.

Trigger: `up` with a live run, Ctrl-C, add a route to policy.toml, `up` again. The same happens
in the upgrade from 0.1.0 with the `stripe` or `twilio` preset, unless the run was stopped
before.

Expected: `up` starts, or its advice works: "use `shadowtee run stop 1 --wait`".
Actual: `up` and `up --no-run` exit with 2 and stop every node, the gateway included. `run stop
1 --wait` then fails with "is `shadowtee up` running?". The ways out, which no message names,
are to restore the old file or to start the nodes by hand.

Cause: `wait_until_healthy` (crates/shadowtee/src/commands/up/mod.rs:184) returns the
controller's refusal, which stops the nodes.

--control does not edit the policy.
"""

import subprocess

from deployment import IS_CONTROL, ITEM_POLICY, Deployment, HarnessError, run_check, stop_process


def start_up(deployment, *arguments):
    """Return the process, and whether it has become ready."""
    with (deployment.directory / "up.output").open("w") as output:
        process = deployment.start_process(
            [deployment.binary, "up", "--json", *arguments], stdout=subprocess.PIPE, stderr=output
        )
    return process, bool(process.stdout.readline())


def check_up():
    with Deployment() as deployment:
        deployment.start_production()
        process, is_ready = start_up(deployment)
        if not is_ready:
            raise HarnessError(f"`up` has failed: {deployment.read_output('up')}")
        stop_process(process)
        if not IS_CONTROL:
            (deployment.directory / "policy.toml").write_text(
                ITEM_POLICY + '[inbound."GET /menus"]\n'
            )
        is_ready = start_up(deployment)[1] or start_up(deployment, "--no-run")[1]
        print(deployment.read_output("up"))
        stop = deployment.run_command("run", "stop", "1", "--wait", is_checked=False)
        return (
            is_ready or stop.returncode == 0,
            "`up` starts, or `run stop 1 --wait` works",
            f"`up` is ready: {is_ready}; `run stop 1 --wait` exits with {stop.returncode}: {stop.stderr.strip()[-150:]}",
        )


run_check(check_up)
