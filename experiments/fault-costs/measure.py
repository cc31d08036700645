#!/usr/bin/env python3
"""Measures the copies that one fault costs, on a cluster of local processes.

Usage: measure.py PROGRAM SCENARIO FIRST_PORT. It uses 20 ports, and prints one line of JSON.
"""

import asyncio
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PROGRAM, SCENARIO, FIRST_PORT = sys.argv[1], sys.argv[2], int(sys.argv[3])
UPSTREAM_PORT, RELAY_PORT = FIRST_PORT, FIRST_PORT + 19
LOG_COUNT = {"cut_off": 1, "shard_0": 6}.get(SCENARIO, 3)
HOST_COUNT, RATE = (1, 4000) if SCENARIO in ("outage", "split") else (2, 480)
LOG_NODES = [f"log-{number}" for number in range(1, LOG_COUNT + 1)]
CONNECTION_COUNT = 8


class Cluster:
    def __init__(self, directory):
        self.directory, self.processes = directory, {}
        self.served_count, self.is_connected = 0, asyncio.Event()
        self.is_connected.set()
        self.program = PROGRAM
        lines = [
            "capture.session_key.header = 'x-customer'",
            f"controller.controller-1.address = '127.0.0.1:{FIRST_PORT + 3}'",
        ]
        for number in range(1, LOG_COUNT + 1):
            lines.append(f"log.log-{number}.address = '127.0.0.1:{FIRST_PORT + 3 + number}'")
        for number in range(1, HOST_COUNT + 1):
            lines += [
                f"agent.agent-{number}.idle_priority = false",
                f"gateway.gateway-{number}.listen = '127.0.0.1:{FIRST_PORT + number}'",
                f"gateway.gateway-{number}.upstream = 'http://127.0.0.1:{UPSTREAM_PORT}'",
                f"gateway.gateway-{number}.agent = 'agent-{number}'",
                f"gateway.gateway-{number}.proxy.thread_count = 1",
            ]
        text = "\n".join(lines)
        (directory / "shadowtee.toml").write_text(text)
        relayed_text = text.replace(f":{FIRST_PORT + 4}", f":{RELAY_PORT}")
        (directory / "relayed.toml").write_text(relayed_text)
        (directory / "policy.toml").write_text("[inbound.'POST /orders']")

    async def run_command(self, *arguments):
        options = {"cwd": self.directory, "capture_output": True, "text": True}
        return await asyncio.to_thread(subprocess.run, [self.program, *arguments], **options)

    async def read_ledger(self):
        return json.loads((await self.run_command("ledger", "--json")).stdout)

    def start_nodes(self, *names):
        for name in names:
            is_relayed = SCENARIO == "cut_off" and name == "agent-1"
            config = "relayed.toml" if is_relayed else "shadowtee.toml"
            command = [self.program, name.split("-")[0], "--name", name, "--config", config]
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory, stderr=subprocess.DEVNULL
            )

    def kill_nodes(self, *names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    async def relay_connection(self, reader, writer):
        async def forward(source, target):
            while data := await source.read(65536):
                await self.is_connected.wait()
                target.write(data)
            target.close()

        log_reader, log_writer = await asyncio.open_connection("127.0.0.1", FIRST_PORT + 4)
        transfers = forward(reader, log_writer), forward(log_reader, writer)
        await asyncio.gather(*transfers, return_exceptions=True)

    async def send_requests(self, index):
        port = FIRST_PORT + 1 + index % HOST_COUNT
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        due_time = time.monotonic()
        while True:
            number = self.served_count
            body = json.dumps({f"field_{i}": f"{hash((number, i)):x}" for i in range(6)})
            head = f"POST /orders HTTP/1.1\r\nhost: shop.test\r\nx-customer: {number % 5003}\r\n"
            head += f"content-type: application/json\r\ncontent-length: {len(body)}\r\n\r\n"
            writer.write((head + body).encode())
            await reader.readuntil(b"\r\n\r\n")
            self.served_count += 1
            due_time += CONNECTION_COUNT / RATE
            await asyncio.sleep(due_time - time.monotonic())


async def answer_requests(reader, writer):
    while not reader.at_eof():
        try:
            await reader.readuntil(b"}")
        except (asyncio.IncompleteReadError, ConnectionError):
            return
        writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")


async def inject_fault(cluster):
    if SCENARIO == "cut_off":
        cluster.is_connected.clear()
        await asyncio.sleep(20)
        cluster.is_connected.set()
    elif SCENARIO == "agent_pause":
        cluster.processes["agent-1"].send_signal(signal.SIGSTOP)
        await asyncio.sleep(15)
        cluster.processes["agent-1"].send_signal(signal.SIGCONT)
    elif SCENARIO == "split":
        start_time = time.monotonic()
        (await cluster.run_command("shard", "split", "--shard-count=4")).check_returncode()
        print(f"the doubling took {time.monotonic() - start_time:.1f} s", file=sys.stderr)
    elif SCENARIO == "host_loss":
        cluster.kill_nodes("gateway-1", "agent-1")
        await asyncio.sleep(25)
    else:
        names = LOG_NODES[:3]
        cluster.kill_nodes(*names)
        await asyncio.sleep({"reboot": 15, "outage": 90, "shard_0": 300}[SCENARIO])
        if SCENARIO == "reboot":
            for name in names:
                (cluster.directory / "data/log" / name / "clock").unlink()
        cluster.start_nodes(*names)


async def measure_fault(cluster):
    await asyncio.start_server(answer_requests, "127.0.0.1", UPSTREAM_PORT)
    await asyncio.start_server(cluster.relay_connection, "127.0.0.1", RELAY_PORT)
    await cluster.run_command("init")
    roles = ["agent", "gateway"]
    hosts = [f"{role}-{number}" for role in roles for number in range(1, HOST_COUNT + 1)]
    cluster.start_nodes(*LOG_NODES, "controller-1", *hosts)
    while (await cluster.run_command("apply")).returncode:
        await asyncio.sleep(0.2)
    while (await cluster.run_command("status")).returncode:
        await asyncio.sleep(0.2)
    tasks = [asyncio.create_task(cluster.send_requests(i)) for i in range(CONNECTION_COUNT)]
    await asyncio.sleep(15)
    await inject_fault(cluster)
    healed_time, shed_count, shedding_seconds = time.monotonic(), 0, 0.0
    while time.monotonic() < healed_time + 30:
        count = (await cluster.read_ledger())["cluster"]["dropped"].get("session_shed", 0)
        if count > shed_count:
            shed_count, shedding_seconds = count, time.monotonic() - healed_time
        await asyncio.sleep(0.25)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    await asyncio.sleep(4)
    ledger = await cluster.read_ledger()
    result = {"scenario": SCENARIO, "served": cluster.served_count}
    result |= {key: ledger["cluster"][key] for key in ["copied", "saved", "dropped"]}
    result["gateway_lost_estimate"] = ledger.get("gateway_lost_estimate")
    print(json.dumps(result | {"shedding_seconds": round(shedding_seconds, 1)}), flush=True)


with tempfile.TemporaryDirectory() as path:
    local_cluster = Cluster(Path(path))
    try:
        asyncio.run(measure_fault(local_cluster))
    finally:
        local_cluster.kill_nodes(*local_cluster.processes)
