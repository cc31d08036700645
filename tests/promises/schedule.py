"""Seeded fault schedules."""

import random

from promises.plan import RECOVERY_SECONDS, WARMUP_SECONDS, Fault, Plan

PROCESS_ACTIONS = ["kill", "terminate", "pause"]
NETWORK_ACTIONS = ["cut", "cut_inbound", "cut_peer"]
DISK_ACTIONS = ["empty_disk", "old_disk"]
SANDBOX_ACTIONS = ["kill_database", "pause_database", "kill_helper", "pause_helper"]
COMMON_ACTIONS = PROCESS_ACTIONS + NETWORK_ACTIONS + DISK_ACTIONS
ACTIONS = {
    "log": [*COMMON_ACTIONS, "reboot", "corrupt_disk", "drain", "kill_all", "reboot_all"],
    "controller": [*PROCESS_ACTIONS, *DISK_ACTIONS, "kill_all"],
    "worker": [*COMMON_ACTIONS, "pause_tree", *SANDBOX_ACTIONS, "kill_all"],
    "agent": COMMON_ACTIONS,
    "snapshot": [*PROCESS_ACTIONS, "cut", *DISK_ACTIONS],
    "gateway": [*PROCESS_ACTIONS, "reboot", "replace"],
    "recorder": ["kill", "pause", "replace"],
}


def draw_faults(
    plan: Plan, roles: list[str], excluded_actions: list[str], gap: float, max_duration: float
) -> list[Fault]:
    """Returns one sequence of faults for each role. The sequences overlap in time."""
    faults = []
    for role in roles:
        generator = random.Random(f"{plan.seed}-{role}")
        offset = WARMUP_SECONDS + generator.uniform(0, gap)
        actions: list[str] = []
        while True:
            if not actions:
                actions = [action for action in ACTIONS[role] if action not in excluded_actions]
                generator.shuffle(actions)
            action = actions.pop()
            # Users wait for a gateway or a recorder, so its outages are short.
            is_on_user_path = role in ("gateway", "recorder")
            duration = generator.uniform(1, 3 if is_on_user_path else max_duration)
            if offset + duration > plan.duration - RECOVERY_SECONDS:
                break
            hosts = plan.list_hosts(role)
            if action.endswith("_all"):
                action = action.removesuffix("_all")
            else:
                hosts = [generator.choice(hosts)]
            peer = generator.choice([host for host in plan.list_hosts("log") if host != hosts[0]])
            faults += [Fault(offset, duration, host, role, action, peer) for host in hosts]
            offset += duration + generator.uniform(0.5, 1.5) * gap * (3 if is_on_user_path else 1)
    return sorted(faults, key=lambda fault: fault.offset)
