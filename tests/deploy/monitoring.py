"""Prometheus with the shipped rules."""

import json
import re
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import urlopen

from .support import DEPLOY_DIRECTORY, start_process

ADDRESS = "127.0.0.1:9090"
RULES_PATH = DEPLOY_DIRECTORY / "prometheus/alerts.yml"


def start_prometheus(stack: ExitStack, directory: Path, targets: list[str]) -> None:
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "shadowtee", "static_configs": [{"targets": targets}]}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(config))
    start_process(
        stack,
        directory / "prometheus.log",
        "prometheus",
        f"--config.file={directory}/prometheus.yml",
        f"--storage.tsdb.path={directory}/prometheus",
        f"--web.listen-address={ADDRESS}",
    )


def call_api(path: str, **parameters: str) -> Any:
    with urlopen(f"http://{ADDRESS}/api/v1/{path}?{urlencode(parameters)}") as response:
        return json.load(response)["data"]


def run_query(expression: str) -> Any:
    return call_api("query", query=expression)["result"]


def list_active_alerts() -> set[str]:
    """Returns the names of the pending and firing alerts."""
    return {alert["labels"]["alertname"] for alert in call_api("alerts")["alerts"]}


def list_unhealthy_rules() -> list[str]:
    rules = [rule for group in call_api("rules")["groups"] for rule in group["rules"]]
    return [rule["name"] for rule in rules if rule["health"] != "ok"]


def list_missing_metrics() -> set[str]:
    """Returns the metrics that a rule uses and Prometheus lacks."""
    names = set(re.findall(r"shadowtee_\w+", RULES_PATH.read_text()))
    return names - set(call_api("label/__name__/values"))


def list_dashboard_queries() -> list[str]:
    panels = json.loads((DEPLOY_DIRECTORY / "grafana/dashboard.json").read_text())["panels"]
    expressions = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    return [expression.replace("$__rate_interval", "1m") for expression in expressions]
