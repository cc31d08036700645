"""What a gateway, log, worker or production host does during the scenario."""

import json
import os
import signal
import time
from pathlib import Path
from typing import Any

from fleet.configure import (
    CHECKOUT_DATASET,
    CHECKOUT_ENVIRONMENT,
    DATABASE_PORT,
    PROVIDER_PORTS,
)
from fleet.machine import Machine, retry_until
from fleet.schedule import (
    GENERATOR_STARTUP_SECONDS,
    LOSS_SECONDS,
    SCALE_DOWN_SECONDS,
    SEGMENT_SECONDS,
    Phase,
    sleep_until,
)
from fleet.topology import CHECKOUT_PORTS, ECHO_PORTS, get_listen_address

# At 400,000 requests/s, the busiest session then has 58 requests/s.
FIRST_RANK = 1000
SESSION_SECONDS = 10
# A slowed worker runs for every other period of this length.
SLOWDOWN_PERIOD_SECONDS = 0.05

Phases = dict[str, Phase]


def start_echo_gateway(machine: Machine, config: str) -> None:
    address = get_listen_address(machine.name, ECHO_PORTS.service)
    command = [machine.topology.get_program("http_load"), "serve", address]
    machine.start_process("echo-service", *command, environment={"TOKIO_WORKER_THREADS": "1"})
    machine.start_node(config, "agent")
    machine.start_node(config, "gateway")


def run_gateway(machine: Machine, phases: Phases) -> dict[str, Any]:
    """Sends each phase's load to this host's gateway. Returns the generator's results."""
    topology = machine.topology
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(topology.generator_cpus))
    start_echo_gateway(machine, "echo")
    if topology.checkout_production:
        machine.start_node("checkout", "agent")
        machine.start_node("checkout", "gateway")
    kill_switch = Path(topology.data_directory) / "echo/agent" / machine.name / "tee.disabled"
    results = {}
    for phase in filter(lambda phase: phase.load, phases.values()):
        is_lost = phase.name == "loss" and machine.name in topology.list_lost_gateways()
        sleep_until(phase.start_time - GENERATOR_STARTUP_SECONDS - 0.5)
        if not phase.is_copying:
            kill_switch.touch()
        sleep_until(phase.start_time - GENERATOR_STARTUP_SECONDS)
        results[phase.name] = send_load(machine, phase, LOSS_SECONDS if is_lost else phase.seconds)
        kill_switch.unlink(missing_ok=True)
        if is_lost:
            for name in ["echo-gateway", "echo-agent"]:
                machine.processes[name].kill()
    if loss := phases.get("loss"):
        resumptions: dict[str, float] = {}
        for seconds, line in list_events(machine, "echo-agent", "a shard accepts appends", loss):
            resumptions.setdefault(line.rpartition("shard=")[2], seconds)
        return {"load": results, "append_resume_seconds": resumptions}
    return {"load": results}


def send_load(machine: Machine, phase: Phase, seconds: int) -> Any:
    topology = machine.topology
    address = get_listen_address(machine.name, ECHO_PORTS.gateway).replace("0.0.0.0", "127.0.0.1")
    rate = topology.peak_rate if phase.load == "peak" else topology.burst_rate
    command = [topology.get_program("http_load"), "load", address, f"--rate={rate}"]
    command += [f"--seconds={seconds}", f"--segment-seconds={SEGMENT_SECONDS}"]
    command += [f"--first-rank={FIRST_RANK}", f"--session-seconds={SESSION_SECONDS}"]
    if cpus := topology.generator_cpus:
        command = ["taskset", "--cpu-list", ",".join(map(str, cpus)), *command]
    else:
        command.append("--blocking")
    return json.loads(machine.run(*command))


def run_log(machine: Machine, phases: Phases) -> dict[str, Any]:
    """The `loss` phase stops the leader of shard 0, which is also the source of cluster time.

    Its connections stay open and silent, as those of a host that has lost power do.
    """
    machine.start_node("echo", "log")
    node = machine.processes["echo-log"]
    if burst := phases.get("burst"):
        sleep_until(burst.get_segment_time("log_paused"))
        node.send_signal(signal.SIGSTOP)
        sleep_until(burst.get_segment_time("recovering"))
        node.send_signal(signal.SIGCONT)
    if loss := phases.get("loss"):
        sleep_until(loss.start_time)
        loss_time = loss.start_time + LOSS_SECONDS
        status = retry_until(loss_time, lambda: machine.query("echo", "status"), "status")
        if (status["shards"][0] or {}).get("leader") == machine.name:
            sleep_until(loss_time)
            node.send_signal(signal.SIGSTOP)
            leaders = [(shard or {}).get("leader") for shard in status["shards"]]
            return {"lost_shards": [i for i, name in enumerate(leaders) if name == machine.name]}
        sleep_until(loss_time + SEGMENT_SECONDS)
        elections = list_events(machine, "echo-log", "is_leader=true", loss)
        return {"election_seconds": [seconds for seconds, _ in elections]}
    return {}


def list_events(machine: Machine, process: str, text: str, loss: Phase) -> list[tuple[float, str]]:
    """Returns each line with `text` that `process` logged after the loss, and how long after."""
    loss_time = loss.start_time + LOSS_SECONDS
    lines = machine.list_log_lines(process, text)
    events = [(round(line_time - loss_time, 2), line) for line_time, line in lines]
    return [(seconds, line) for seconds, line in events if seconds > 0]


def run_worker(machine: Machine, phases: Phases) -> dict[str, Any]:
    machine.start_node("echo", "worker")
    node = machine.processes["echo-worker"]
    if burst := phases.get("burst"):
        sleep_until(burst.get_segment_time("workers_slowed"))
        while time.time() < burst.get_segment_time("workers_paused"):
            for number in [signal.SIGCONT, signal.SIGSTOP]:
                node.send_signal(number)
                time.sleep(SLOWDOWN_PERIOD_SECONDS)
        sleep_until(burst.get_segment_time("log_paused"))
        node.send_signal(signal.SIGCONT)
    if (loss := phases.get("loss")) and machine.name == machine.topology.workers[-1]:
        sleep_until(loss.start_time + LOSS_SECONDS)
        node.kill()
        return {"lost_worker_time": time.time()}
    return {}


def run_checkout_worker(machine: Machine, phases: Phases) -> dict[str, Any]:
    """Stops the worker before the first phase whose `worker_count` excludes it."""
    machine.start_node("checkout", "worker")
    index = machine.topology.checkout_workers.index(machine.name)
    for phase in phases.values():
        if phase.worker_count and phase.worker_count <= index:
            sleep_until(phase.start_time - SCALE_DOWN_SECONDS)
            # A worker that has exited by itself stays in `processes`, and is reported.
            if machine.processes["checkout-worker"].poll() is None:
                machine.processes.pop("checkout-worker").kill()
            break
    return {}


def run_production(machine: Machine, _: Phases) -> dict[str, Any]:
    """Starts the checkout with its database, its providers, their recorders and a snapshot node."""
    program = machine.topology.get_program("shadowtee-example")
    machine.start_postgres(DATABASE_PORT)
    machine.run(program, "seed", *CHECKOUT_DATASET, environment=CHECKOUT_ENVIRONMENT)
    machine.start_node("checkout", "agent")
    for provider, (port, _recorder_port) in PROVIDER_PORTS.items():
        options = [f"--listen=127.0.0.1:{port}", f"--journal={provider}.jsonl"]
        machine.start_process(provider, program, f"{provider}-provider", *options, port=port)
        command = machine.build_command("checkout", "recorder", "--name", provider)
        machine.start_process(f"{provider}-recorder", *command)
    command = [str(program), "checkout", "--version=v1"]
    port = CHECKOUT_PORTS.service
    machine.start_process("checkout-service", *command, port=port, environment=CHECKOUT_ENVIRONMENT)
    # With empty order tables in the snapshot, PostgreSQL would cache plans that scan them whole.
    options = [f"--urls=http://127.0.0.1:{port}", "--duration=8s", "--seed=2", *CHECKOUT_DATASET]
    machine.run(program, "traffic", f"--rate={machine.topology.checkout_rate}", *options)
    snapshot_command = machine.build_command("checkout", "snapshot", "serve")
    machine.start_process("checkout-snapshot", *snapshot_command)
    return {}
