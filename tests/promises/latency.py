"""Measures what mirroring adds to p99 while the shadow is healthy, paused and dead.

Three gateways get the same open-loop load at the same time. One mirrors. The difference between
the other two is the noise. Run it on idle cores, in its own network namespace.
The exit status is 0 if the bound holds, 1 if it is exceeded, and 2 if the noise hides the answer.
"""

import argparse
import asyncio
import json
import multiprocessing
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

RATE, ROUND_SECONDS, ROUND_COUNT = 1333, 6, 3
MAX_ADDED_MILLISECONDS = 1.0
MIRRORING_PORT, *PLAIN_PORTS = 8080, 8081, 8082
BODY = json.dumps({"note": "for Zqplanted " * 70}).encode()
CONTENT = b"content-type: application/json\r\ncontent-length: %d\r\n\r\n%s" % (len(BODY), BODY)


async def answer_requests(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    while chunk := await reader.read(65536):
        if chunk.endswith(b"}"):
            writer.write(b"HTTP/1.1 200 OK\r\n" + CONTENT)


def run_service() -> None:
    loop = asyncio.new_event_loop()
    loop.run_until_complete(asyncio.start_server(answer_requests, "127.0.0.1", 3000))
    loop.run_forever()


def measure_p99(port: int) -> float:
    """Returns milliseconds from each request's scheduled time, so that a stall counts in full."""
    latencies = []
    with socket.create_connection(("127.0.0.1", port)) as connection:
        start_time = time.perf_counter()
        for index in range(RATE * ROUND_SECONDS):
            scheduled_time = start_time + index / RATE
            time.sleep(max(0, scheduled_time - time.perf_counter()))
            connection.sendall(b"POST /notes HTTP/1.1\r\nhost: shop.test\r\n" + CONTENT)
            response = b""
            while not response.endswith(BODY):
                if not (chunk := connection.recv(65536)):
                    raise ConnectionError(f"port {port} closed after {response!r}")
                response += chunk
            latencies.append(time.perf_counter() - scheduled_time)
    return sorted(latencies)[len(latencies) * 99 // 100] * 1e3


def judge_rounds(rounds: list[tuple[float, float]]) -> str:
    """Returns the verdict on one state. Each round has the added p99 and the noise."""
    added = statistics.median(added for added, _ in rounds)
    noise = max(abs(noise) for _, noise in rounds)
    if added - noise > MAX_ADDED_MILLISECONDS:
        return "fail"
    is_below_bound = max(added, 0) + noise <= MAX_ADDED_MILLISECONDS
    return "pass" if is_below_bound else "inconclusive"


def check_mirroring(binary: Path, directory: Path) -> None:
    """A gateway that copies nothing would pass."""
    output = subprocess.check_output([binary, "ledger", "--json"], cwd=directory)
    ledger = json.loads(output)["cluster"]
    print(f"copied {ledger['copied']}, saved {ledger['saved']}")
    if not ledger["saved"]:
        raise RuntimeError(f"the healthy shadow saved no request: {ledger}")


def measure_states(binary: Path, directory: Path) -> dict[str, str]:
    """Returns the verdict on each state."""

    def start_node(*arguments: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen([binary, *arguments], cwd=directory, stderr=subprocess.DEVNULL)

    subprocess.run([binary, "init", directory], check=True, capture_output=True)
    (directory / "policy.toml").write_text('[inbound."POST /notes"]\n')
    path = directory / "shadowtee.toml"
    path.write_text(path.read_text().replace("idle_priority = false", ""))
    agent = start_node("agent", "--name=local")
    logs = [start_node("log", f"--name=log-{number}") for number in (1, 2, 3)]
    others = [start_node("controller", "--name=controller-1"), start_node("gateway", "--name=edge")]
    for port in PLAIN_PORTS:
        upstream = "--upstream=http://127.0.0.1:3000"
        others.append(start_node("gateway", f"--listen=127.0.0.1:{port}", upstream))
    states = {
        "healthy": ([], signal.SIGCONT),
        "log paused": (logs, signal.SIGSTOP),
        "agent paused": ([agent], signal.SIGSTOP),
        "all dead": ([agent, *logs], signal.SIGKILL),
    }
    verdicts = {}
    try:
        time.sleep(3)
        subprocess.run([binary, "apply"], cwd=directory, check=True)
        time.sleep(3)
        with multiprocessing.Pool(3) as pool:
            for state, (processes, number) in states.items():
                for process in processes:
                    process.send_signal(number)
                rounds = []
                for _ in range(ROUND_COUNT):
                    mirroring, plain, other = pool.map(measure_p99, [MIRRORING_PORT, *PLAIN_PORTS])
                    added, noise = mirroring - plain, other - plain
                    print(f"{state}: p99 {plain:.2f} ms, added {added:+.2f}, noise {noise:+.2f}")
                    rounds.append((added, noise))
                verdicts[state] = judge_rounds(rounds)
                if state == "healthy":
                    check_mirroring(binary, directory)
        return verdicts
    finally:
        for process in [agent, *logs, *others]:
            process.kill()
            process.wait()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/shadowtee"))
    binary = parser.parse_args().binary.resolve()
    multiprocessing.Process(target=run_service, daemon=True).start()
    with tempfile.TemporaryDirectory() as directory:
        verdicts = measure_states(binary, Path(directory))
    print(json.dumps(verdicts))
    return 1 if "fail" in verdicts.values() else 2 if "inconclusive" in verdicts.values() else 0


if __name__ == "__main__":
    sys.exit(main())
