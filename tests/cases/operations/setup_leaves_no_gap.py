"""TOOL-5: The requests that `setup` samples are counted as `late` but leave no gap, so their
sessions get false mismatches.

Trigger: a live run. As docs/setup.md says, stop the host's agent, use `setup`
(here to draft a policy for review), and start the agent again. Each session writes once
meanwhile, and reads afterwards. The candidate is production's version.
Control: the agent is stopped for as long, without `setup`.
Cause: agent/src/sampler.rs `read_captures` calls `count_drop`, and neither stages a gap nor
counts an untraced drop."""

import signal
import subprocess
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check

SESSIONS = range(1, 13)


def check_gaps():
    with Deployment(log_count=1, has_database=True) as deployment:
        deployment.start_cluster()
        deployment.run_command("snapshot", "create")
        deployment.run_command("run", "start")
        for session in SESSIONS:
            deployment.send_request("GET", f"/carts/{session}", session)
        time.sleep(1)
        deployment.stop_node("local")
        if not IS_CONTROL:
            setup = deployment.start_process(
                [deployment.binary, "setup", "--no-trial"], stdout=subprocess.DEVNULL
            )
        time.sleep(2)
        for session in SESSIONS:
            deployment.send_request("POST", f"/carts/{session}", session, {"quantity": 3})
        if not IS_CONTROL:
            setup.send_signal(signal.SIGINT)
            if setup.wait(60) not in (0, 1):
                raise HarnessError(f"`setup` exited with {setup.returncode}")
        deployment.start_node("agent", "local")
        time.sleep(5)
        for session in SESSIONS:
            deployment.send_request("GET", f"/carts/{session}", session)
        deployment.run_command("run", "stop", "--wait")
        print(deployment.run_command("ledger").stdout)
        verdicts = deployment.count_verdicts(1)
        return set(verdicts) <= {"match", "inconclusive:session_gap"}, "matches and gaps", verdicts


run_check(check_gaps)
