"""UPKEEP-5: `apply` accepts a new key while a run still needs the old one, and that run never ends.

Trigger: a replay of a saved range is under way beside the live run. The documented key rotation
follows: `run stop --wait`, a new key, `apply`, and a restart of the agent and the worker.
Expected: "`apply` refuses the change while a run needs the old tokens", or the replay finishes.
Control: the same steps with the same key.
Cause: `end_policy_period` (controller/src/state/settings.rs) refuses only for a run whose range has
not closed. That suffices for a policy, which the run stores, but a worker has only one key.
"""

import time

from deployment import IS_CONTROL, Deployment, run_check


def check_rotation():
    with Deployment() as deployment:
        deployment.start_cluster()
        deployment.run_command("run", "start")
        with deployment.run_load(lambda _: deployment.send_item_requests(1), 0.1):
            time.sleep(5)
        deployment.run_command("run", "stop", "--wait")
        deployment.run_command("run", "start", "--range-of", 1, "--speed", 0.2)
        deployment.run_command("run", "start")
        deployment.run_command("run", "stop", "--wait")
        if not IS_CONTROL:
            (deployment.directory / "masking.key").unlink()
            deployment.run_command("key", "generate", "masking.key")
        result = deployment.run_command("apply", is_checked=False)
        expected = "`apply` is refused, or run 2 finishes"
        if result.returncode:
            return True, expected, result.stderr
        for role, name in (("agent", "local"), ("worker", "worker-1")):
            deployment.stop_node(name)
            deployment.start_node(role, name)
        deadline = time.monotonic() + 70
        while time.monotonic() < deadline:
            if deployment.read_json("run", "list")[1]["state"] == "finished":
                return True, expected, "run 2 finished"
            time.sleep(1)
        return False, expected, f"`apply` succeeded; problems: {deployment.list_problems()}"


run_check(check_rotation)
