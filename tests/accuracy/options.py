"""The command line of `make accuracy`."""

import argparse
import tomllib
from pathlib import Path
from typing import Any

from cluster import GATEWAY_COUNT
from delivery.features import DEFAULT_FEATURES, FEATURES

# It is scored separately, and the targets do not apply to it.
NO_CONTEXT = "pantry-no-context"
SERVICES = ["delivery", "checkout", "orders", "pantry", "kiosk", NO_CONTEXT]
RUNS = ["live-unchanged", "live-regressed", "later-unchanged", "later-regressed"]
SELF_COMPARISON = "live-production"
FULL_DEFAULTS = {"services": SERVICES, "runs": RUNS, "seconds": 120}
SHORT_DEFAULTS = {
    "services": ["delivery"],
    "runs": ["live-unchanged", "later-regressed"],
    "seconds": 12,
    "rate": 60,
    "timeout": 1800,
    # One partition measures each field once, and a slow machine may fall behind.
    "settings": {"cluster": {"shard_count": 1}, "replay": {"max_lag": "1h"}},
}


def parse_port_range(text: str) -> range:
    first_port, last_port = map(int, text.split("-"))
    return range(first_port, last_port + 1)


def read_settings(path: str) -> dict[str, Any]:
    settings = tomllib.loads(Path(path).read_text())
    if "rule" in settings.get("compare", {}):
        raise argparse.ArgumentTypeError(f"{path} has compare.rule; the targets allow no rule")
    return settings


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description="Measures the share of requests that get the correct verdict. The last line of"
        "\nstdout is JSON. The exit status is 1 if a target is missed.",
        epilog="features of the service `delivery`:\n"
        + "\n".join(
            f"  {name:18}{text}{'' if name in DEFAULT_FEATURES else ' (off by default)'}"
            for name, text in FEATURES.items()
        ),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add_option = parser.add_argument
    add_option("--short", action="store_true", help="a small run of `delivery`, for CI")
    add_option(
        "--self-comparison",
        type=int,
        default=0,
        metavar="REQUEST_COUNT",
        help="compares production's version of `delivery` with itself, live; the only targets"
        " are no mismatch, and a match for 99%% of the requests",
    )
    add_option("--services", nargs="+", choices=SERVICES)
    add_option("--runs", nargs="+", choices=RUNS)
    add_option("--seed", type=int, default=1)
    add_option("--seconds", type=int, help="of traffic for each service; default: 120")
    add_option(
        "--rate",
        type=int,
        help="requests per second; default: 200, `checkout` 500, `orders` 50, `kiosk` 10",
    )
    add_option("--gateway-count", type=int, default=GATEWAY_COUNT)
    add_option("--program-directory", type=Path, default="target/release")
    add_option("--shadowtee", type=Path, help="the binary; default: in --program-directory")
    add_option("--keep", action="store_true", help="keeps the misses, reports, logs and data")
    add_option("--ports", type=parse_port_range, metavar="FIRST-LAST")
    add_option("--timeout", type=int, help="seconds to wait for a run's verdicts; default: 900")
    add_option("--group-count", type=int, default=40, help="groups of misses to print for a run")
    add_option("--settings", type=read_settings, help="TOML to add to shadowtee.toml")
    feature_options: dict[str, Any] = {"nargs": "*", "choices": FEATURES, "metavar": "FEATURE"}
    add_option("--only", **feature_options, help="the features to use in place of the defaults")
    add_option("--enable", **feature_options, default=[])
    add_option("--disable", **feature_options, default=[])
    return parser


def parse_arguments() -> argparse.Namespace:
    parser = build_parser()
    arguments = parser.parse_args()
    defaults = SHORT_DEFAULTS if arguments.short else FULL_DEFAULTS
    if arguments.self_comparison:
        if arguments.services or arguments.runs:
            parser.error("--self-comparison takes neither --services nor --runs")
        defaults = {"services": ["delivery"], "runs": [SELF_COMPARISON], "seconds": 0}
    for name, value in ({"timeout": 900, "settings": {}} | defaults).items():
        if getattr(arguments, name) is None:
            setattr(arguments, name, value)
    base_features = DEFAULT_FEATURES if arguments.only is None else frozenset(arguments.only)
    arguments.features = base_features.union(arguments.enable).difference(arguments.disable)
    arguments.program_directory = arguments.program_directory.resolve()
    binary = arguments.shadowtee or arguments.program_directory / "shadowtee"
    arguments.shadowtee = binary.resolve()
    return arguments
