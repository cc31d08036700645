"""Collects each case script as one test, which runs in its own namespaces.

See docs/case-scripts.md.
"""

import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from case_support import BUG_EXIT_STATUS, SETTINGS_VARIABLE

CASES_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = CASES_DIRECTORY.parents[1]
RACE_MARKER = "(race)"
PRINTED_LINE_COUNT = 30
CORES_PER_CASE = 1.5
DEFAULT_PROGRAMS = {
    "SHADOWTEE": "target/debug/shadowtee",
    "RELEASED_SHADOWTEE": ".tools/previous-release/shadowtee",
    "PREVIOUS_SHADOWTEE": ".tools/release-1932c43/shadowtee",
    "SHADOWTEE_19D0F66C": ".tools/release-19d0f66c/shadowtee",
    "SHADOWTEE_ACA739B5": ".tools/release-aca739b5/shadowtee",
    "ENVOY_MODULE": "target/debug/libshadowtee_envoy.so",
    "ENVOY": ".tools/python/bin/envoy",
}


class BugFoundError(Exception):
    """The script showed its bug. Only this counts as an expected failure."""


class ScriptError(Exception):
    """The script crashed, timed out or could not set up its trigger."""


class ScriptFile(pytest.File):
    def collect(self) -> Iterator[pytest.Item]:
        yield ScriptItem.from_parent(self, name="script")


class ScriptItem(pytest.Item):
    def runtest(self) -> None:
        log_name = f"{self.path.parent.name}-{self.path.stem}.log"
        log_path = self.config.option.output_directory / log_name
        log_path.parent.mkdir(parents=True, exist_ok=True)
        exit_status = self.run_script(log_path)
        if exit_status == 0:
            return
        lines = log_path.read_text(errors="replace").strip().splitlines()[-PRINTED_LINE_COUNT:]
        output = "\n".join([f"the end of {log_path}:", *(line[:500] for line in lines)])
        if exit_status == BUG_EXIT_STATUS:
            raise BugFoundError(output)
        cause = "exceeded --timeout" if exit_status is None else f"exited with {exit_status}"
        raise ScriptError(f"{cause}; {output}")

    def run_script(self, log_path: Path) -> int | None:
        """Return the script's exit status, or None after a timeout."""
        options = self.config.option
        command = ["scripts/run-isolated", "/usr/bin/python3", "-B", str(self.path)]
        with (
            tempfile.TemporaryDirectory(prefix="case", ignore_cleanup_errors=True) as directory,
            log_path.open("w") as log_file,
        ):
            os.chmod(directory, 0o755)
            try:
                return subprocess.call(
                    command + ["--control"] * options.control,
                    cwd=ROOT_DIRECTORY,
                    env=build_environment(options.setting) | {"TMPDIR": directory},
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=subprocess.STDOUT,
                    timeout=options.timeout,
                )
            except subprocess.TimeoutExpired:
                return None

    def repr_failure(self, excinfo: pytest.ExceptionInfo[BaseException], style: Any = None) -> Any:
        if isinstance(excinfo.value, BugFoundError | ScriptError):
            return f"{excinfo.typename}: {excinfo.value}"
        return super().repr_failure(excinfo, style)

    def reportinfo(self) -> tuple[Path, int, str]:
        return self.path, 0, get_case_name(self)


def build_environment(settings: list[tuple[str, str]]) -> dict[str, str]:
    environment = os.environ | {
        "PYTHONPATH": str(CASES_DIRECTORY / "harness"),
        "PYTHONUNBUFFERED": "1",
        SETTINGS_VARIABLE: json.dumps(dict(settings)),
    }
    for variable, path in DEFAULT_PROGRAMS.items():
        environment[variable] = os.path.abspath(os.environ.get(variable, ROOT_DIRECTORY / path))
    return environment


def get_case_name(item: pytest.Item) -> str:
    return str(item.path.relative_to(CASES_DIRECTORY))


def read_list(file_name: str) -> dict[str, str]:
    """Return a map from each case in `file_name` to the rest of its line."""
    lines = (CASES_DIRECTORY / file_name).read_text().splitlines()
    entries = dict(line.split(maxsplit=1) for line in lines if line and not line.startswith("#"))
    if unknown_names := [name for name in entries if not (CASES_DIRECTORY / name).exists()]:
        raise pytest.UsageError(f"{file_name} lists scripts that do not exist: {unknown_names}")
    return entries


def parse_setting(text: str) -> tuple[str, str]:
    key, value = text.split("=", 1)
    return key.strip(), value.strip()


def pytest_addoption(parser: pytest.Parser) -> None:
    add_option = parser.getgroup("cases").addoption
    add_option("--extended", action="store_true", help="include those of extended_scripts.txt")
    add_option("--control", action="store_true", help="omit each case's trigger")
    add_option("--timeout", type=int, default=1200, help="in seconds, for each case")
    add_option("--output-directory", type=Path, default=ROOT_DIRECTORY / "target/cases")
    add_option(
        "--setting",
        action="append",
        default=[],
        type=parse_setting,
        metavar="KEY=VALUE",
        help="a dotted key and a TOML value for every case's shadowtee.toml; repeatable",
    )


def pytest_configure() -> None:
    """Validate the lists before any worker starts."""
    for file_name in ("expected_failures.txt", "extended_scripts.txt"):
        read_list(file_name)


def pytest_xdist_auto_num_workers() -> int:
    return max(1, int(len(os.sched_getaffinity(0)) / CORES_PER_CASE))


def pytest_pycollect_makemodule(module_path: Path, parent: pytest.Collector) -> pytest.File:
    return ScriptFile.from_parent(parent, path=module_path)


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Deselect the extended cases unless named, mark expected failures, and sort longest first."""
    excluded_names = {} if config.option.extended else read_list("extended_scripts.txt")
    deselected_items = [
        item
        for item in items
        if get_case_name(item) in excluded_names and not item.session.isinitpath(item.path)
    ]
    config.hook.pytest_deselected(items=deselected_items)
    items[:] = [item for item in items if item not in deselected_items]

    expected_failures = {} if config.option.control else read_list("expected_failures.txt")
    for item in items:
        if reason := expected_failures.get(get_case_name(item)):
            is_strict = not reason.endswith(RACE_MARKER)
            item.add_marker(
                pytest.mark.xfail(reason=reason, raises=BugFoundError, strict=is_strict)
            )

    durations = json.loads((CASES_DIRECTORY / "durations.json").read_text())
    items.sort(key=lambda item: -durations.get(item.path.stem, 0))
    # pytest-xdist first sends two consecutive items to each worker, of which only one may be long.
    for index in range(min(int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0)), len(items) // 2)):
        items.insert(2 * index + 1, items.pop())
