"""OPERATE-8: `apply --disable` does not stop copying on a gateway host without idle CPU time.

Trigger: the agent has its default `idle_priority = true`. Its core is fully used by
BUSY_PROCESS_COUNT ordinary processes, as the cores of a gateway host are in a burst. About 100
requests/s arrive, and the operator uses `apply --disable`.

Expected: "stops all copying at each agent's next heartbeat, which takes up to about a second".
The limit here is 3 s.
Actual: the command returns at once, but requests are copied for many seconds more, often for
all 30 that are observed.

Cause: the control thread receives the settings in time, but only the masking thread passes them
to the tees, between two drains (`apply_settings`, crates/agent/src/agent.rs:183,236). That
thread has SCHED_IDLE and yields every 0.1 ms (crates/agent/src/scheduling.rs).

--control sets `idle_priority = false`, with the same busy processes.
"""

import os
import random
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check, stop_process

BUSY_PROCESS_COUNT = int(os.environ.get("BUSY_PROCESS_COUNT", 2))
OBSERVATION_SECONDS = 30


def check_kill_switch():
    with Deployment(
        {"agent.local.idle_priority": not IS_CONTROL, "worker.worker-1": None}
    ) as deployment:
        deployment.start_cluster()
        core = random.choice(sorted(os.sched_getaffinity(0)))
        for thread_id in os.listdir(f"/proc/{deployment.nodes['local'].pid}/task"):
            os.sched_setaffinity(int(thread_id), {core})
        command = [
            "taskset",
            "-c",
            str(core),
            "timeout",
            str(OBSERVATION_SECONDS + 10),
            "sh",
            "-c",
            "while :; do :; done",
        ]
        busy_processes = [deployment.start_process(command) for _ in range(BUSY_PROCESS_COUNT)]
        send_times = {}

        def send_one_request(index):
            send_times[index] = time.monotonic()
            deployment.send_request("GET", f"/items/{index}", f"s{index}")

        with deployment.run_load(send_one_request, 0.005):
            time.sleep(5)
            deployment.run_command("apply", "--disable")
            disable_time = time.monotonic()
            time.sleep(OBSERVATION_SECONDS)
        for process in busy_processes:
            stop_process(process)
        time.sleep(10)
        ledger = deployment.read_json("ledger")["cluster"]
        if ledger["dropped"].get("gateway_lost") or ledger["copied"] == 0:
            raise HarnessError(f"the ledger is not exact: {ledger}")
        allowed_count = sum(send_time <= disable_time + 3 for send_time in send_times.values())
        copied_count = ledger["copied"] - ledger["dropped"].get("no_lease", 0)
        return (
            copied_count <= allowed_count,
            f"at most {allowed_count} copies, of the requests sent until 3 s after `apply --disable` returned",
            f"{copied_count} of {len(send_times)} requests copied, the last after {send_times[copied_count - 1] - disable_time:.1f} of {OBSERVATION_SECONDS} s; "
            f"saved = {ledger['saved']}, dropped = {ledger['dropped']}, load average {os.getloadavg()[0]:.0f}",
        )


run_check(check_kill_switch)
