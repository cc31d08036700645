"""Sends the load, samples the product's commands during the faults, and collects the results."""

import argparse
import asyncio
import contextlib
import datetime
import json
import shutil
import time
import urllib.error
import urllib.request
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from promises.load import generate_load
from promises.plan import REPLAYS, Plan, read_plan
from promises.records import append_record
from promises.shop.service import SERVICE_PORT

DRAIN_TIMEOUT_SECONDS = 180


def format_time(unix_time: float) -> str:
    return datetime.datetime.fromtimestamp(unix_time, datetime.UTC).strftime("%FT%TZ")


class Observer:
    def __init__(self, plan: Plan, output_directory: Path) -> None:
        self.plan, self.output_directory = plan, output_directory

    def record_command(self, label: str, *arguments: str, timeout: float = 60) -> int:
        """Records a command's output under `label`, and returns its exit status."""
        start_time = time.time()
        result = self.plan.run_command("observer", *arguments, timeout=timeout)
        append_record(
            self.output_directory / f"commands-{label}.jsonl",
            **{"label": label, "arguments": arguments, "start_time": start_time},
            **{"status": result.returncode, "stdout": result.stdout, "stderr": result.stderr},
        )
        return result.returncode

    def repeat_until_success(self, *arguments: str) -> None:
        while self.record_command("set_up", *arguments):
            if time.time() > self.plan.start_time:
                raise TimeoutError(f"{arguments} did not succeed before --start-time")
            time.sleep(1)

    def sample_ledger(self) -> None:
        while time.time() < self.plan.start_time + self.plan.duration:
            self.record_command("ledger_sample", "ledger", "--json", timeout=10)
            time.sleep(1)

    def sample_log(self) -> None:
        """Reads the newest closed captures and the verdicts, which must never change afterwards."""
        while time.time() < self.plan.start_time + self.plan.duration:
            start, end = format_time(time.time() - 22), format_time(time.time() - 10)
            self.record_command(
                "export_sample", "capture", "export", "--from", start, "--to", end, timeout=10
            )
            self.record_command("report_sample", "report", "--json", timeout=10)
            time.sleep(5)

    def sample_direct_latency(self) -> None:
        """Calls production without a gateway, to tell a slow service or host from a slow proxy."""
        url = f"http://{self.plan.hosts['production']}:{SERVICE_PORT}/menu/1"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while (start_time := time.time()) < self.plan.start_time + self.plan.duration:
            # The service answers with status 503 while its database is down.
            with contextlib.suppress(urllib.error.HTTPError):
                opener.open(url).close()
            append_record(self.output_directory / "direct.jsonl", start_time=start_time)
            time.sleep(0.05)

    def collect_run(self, label: str) -> None:
        self.record_command(f"{label}_verdicts", "report", "--format", "jsonl")
        self.record_command(f"{label}_report", "report", "--json")
        self.record_command(f"{label}_html", "report", "--format", "html")
        self.record_command(f"{label}_gate", "report", "--check")

    def observe(self) -> None:
        self.repeat_until_success("apply")
        self.repeat_until_success("run", "start")
        with ProcessPoolExecutor(3) as executor:
            functions = self.sample_ledger, self.sample_log, self.sample_direct_latency
            samplers = [executor.submit(function) for function in functions]
            asyncio.run(generate_load(self.plan, self.output_directory / "requests.jsonl"))
            for sampler in samplers:
                sampler.result()
        time.sleep(1)
        status = self.record_command(
            "finish", "run", "stop", "--wait", timeout=DRAIN_TIMEOUT_SECONDS
        )
        self.collect_run("live")
        self.record_command("export", "capture", "export")
        for label in REPLAYS if status == 0 else []:
            replay = ["run", "start", "--range-of", "1", "--candidate", "fixed", "--wait"]
            self.record_command("finish", *replay, timeout=DRAIN_TIMEOUT_SECONDS)
            self.collect_run(label)
        self.record_command("ledger", "ledger", "--json")
        self.record_command("status", "status", "--json")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan_directory", type=Path)
    parser.add_argument("--start-time", type=float, required=True, help="when the load starts")
    parser.add_argument("--output-directory", type=Path, required=True)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(arguments.plan_directory / "plan.json", arguments.output_directory)
    (arguments.output_directory / "start_time.json").write_text(json.dumps(arguments.start_time))
    plan = read_plan(arguments.plan_directory, arguments.start_time)
    Observer(plan, arguments.output_directory).observe()


if __name__ == "__main__":
    main()
