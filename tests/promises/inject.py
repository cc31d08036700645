"""Applies one fault to the nodes of this host, and undoes it."""

import json
import random
import signal
import socket
import subprocess
import time

from promises.node import (
    Node,
    list_descendants,
    read_network_namespace,
    send_signal,
)
from promises.plan import CONTROLLER_PORT, SERVICE_INTERPRETER, SNAPSHOT_PORT, Fault, Plan

SANDBOX_COMMANDS = {"database": "postgres: ", "helper": "shadowtee sandbox helper"}


def pause_processes(process_ids: list[int], seconds: float) -> None:
    send_signal(process_ids, signal.SIGSTOP)
    time.sleep(seconds)
    send_signal(process_ids, signal.SIGCONT)


def disturb_sandboxes(node: Node, fault: Fault) -> None:
    """Kills two, or pauses a third, of a worker's database or helper processes."""
    verb, target = fault.action.split("_")
    process_ids = node.list_processes(SANDBOX_COMMANDS[target])
    random.Random(fault.offset).shuffle(process_ids)
    if verb == "kill":
        send_signal(process_ids[:2], signal.SIGKILL)
    else:
        pause_processes(process_ids[::3], fault.duration)


def kill_executor(node: Node) -> None:
    """Kills every process in the sandbox of the worker's oldest executor."""
    service_ids = node.list_processes(f"{SERVICE_INTERPRETER} ")
    if not service_ids:
        raise LookupError(f"{node.host} has no executor")
    network = read_network_namespace(min(service_ids))
    process_ids = list_descendants(node.process.pid)
    send_signal(
        [process_id for process_id in process_ids if read_network_namespace(process_id) == network],
        signal.SIGKILL,
    )


def cut_network(plan: Plan, fault: Fault) -> None:
    """Drops the packets between this host's nodes and others. Users' traffic is not affected."""
    table = f"inet promises_{fault.role}"
    script = f"add table {table}\n"
    hooks = {"input": "saddr"} | ({} if fault.action == "cut_inbound" else {"output": "daddr"})
    for hook, address_field in hooks.items():
        script += f"add chain {table} {hook} {{ type filter hook {hook} priority 0; }}\n"
        peer = ""
        if fault.action == "cut_peer":
            peer = f"ip {address_field} {socket.gethostbyname(plan.hosts[fault.peer])}"
        for port_field in ("sport", "dport"):
            ports = f"tcp {port_field} {CONTROLLER_PORT}-{SNAPSHOT_PORT}"
            script += f"add rule {table} {hook} {peer} {ports} drop\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    time.sleep(fault.duration)
    subprocess.run(["nft", f"delete table {table}"], check=True)


def save_old_disk(node: Node) -> None:
    """Copies the node's directories while it is paused, for a later `old_disk` fault."""
    process_ids = [node.process.pid, *list_descendants(node.process.pid)]
    send_signal(process_ids, signal.SIGSTOP)
    for directory in node.directories:
        if directory.exists():
            subprocess.run(["cp", "-a", directory, directory.with_suffix(".old")], check=True)
    send_signal(process_ids, signal.SIGCONT)


def damage_disk(node: Node, fault: Fault) -> None:
    for directory in node.directories:
        if fault.action == "corrupt_disk":
            generator = random.Random(fault.offset)
            for path in [*directory.rglob("*.open"), *directory.rglob("*.segment")]:
                with path.open("r+b") as file:
                    file.seek(generator.randrange(len(file.read().rstrip(b"\0")) + 1))
                    file.write(b"corrupt!")
            continue
        subprocess.run(["rm", "-rf", directory], check=True)
        if fault.action == "old_disk" and directory.with_suffix(".old").exists():
            subprocess.run(["cp", "-a", directory.with_suffix(".old"), directory], check=True)


def are_replicas_current(plan: Plan, fault: Fault) -> bool:
    """Only one replica may lose its disk at a time, so the others must have caught up."""
    if fault.role not in ("log", "controller"):
        return True
    group = "shard" if fault.role == "log" else "controller"
    result = plan.run_command(fault.host, group, "list", "--json", timeout=3)
    if result.returncode:
        return False
    return all(
        replica["phase"] == "active" and not replica["missing_entry_count"]
        for replicas in json.loads(result.stdout)["replicas"].values()
        for replica in replicas
    )


def inject_fault(plan: Plan, fault: Fault, nodes: dict[str, Node]) -> None:
    node, action = nodes[fault.role], fault.action
    if action.endswith("_disk") and not are_replicas_current(plan, fault):
        action = "kill"
    start_time = time.time()
    if action.startswith("cut"):
        cut_network(plan, fault)
    elif action == "pause":
        pause_processes([node.process.pid], fault.duration)
    elif action == "pause_tree":
        pause_processes([node.process.pid, *list_descendants(node.process.pid)], fault.duration)
    elif action.endswith(tuple(SANDBOX_COMMANDS)):
        disturb_sandboxes(node, fault)
    elif action == "kill_executor":
        kill_executor(node)
    elif action == "drain":
        for arguments in (["--drain", fault.host], []):
            result = plan.run_command(fault.host, "shard", "rebalance", *arguments, timeout=20)
            node.record_event("rebalance", status=result.returncode, stderr=result.stderr)
    elif action == "replace":
        node.start("--replace")
    else:
        affected = list(nodes.values()) if action == "reboot" else [node]
        affected = [other for other in affected if not other.is_stopped]
        for other in affected:
            other.stop(signal.SIGTERM if action == "terminate" else signal.SIGKILL)
        if action == "reboot":
            node.boot.reboot()
        time.sleep(max(0, start_time + fault.duration - time.time()))
        if action.endswith("_disk"):
            damage_disk(node, fault)
        for other in affected:
            other.start()
    node.record_event("fault", action=action, start_time=start_time)
