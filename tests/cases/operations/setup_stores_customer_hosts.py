"""TOOL-6: `setup` prints, and writes to shadowtee.toml, each customer's host that the service
called. Its draft makes the log store them.

Trigger: through a forward recorder, the service calls one subdomain for each of twelve
customers. The masker tokenizes such subdomains in captures (MASK-12). The names resolve to the
loopback address through a private /etc/hosts of `setup`.
Control: the customer's name is a query parameter.
Cause: audit/src/setup/mod.rs `list_origins` takes each sample's authority verbatim, and the
draft has a section for each, which makes it a known host."""

import subprocess
import time

from deployment import IS_CONTROL, Deployment, run_check
from sampling import run_setup, send_get_request

CUSTOMERS = [
    f"{first}-{last}"
    for first in ("marguerite", "ignatius", "perpetua")
    for last in ("okonkwo", "lindqvist", "abernathy", "vasquez")
]


def check_output():
    with Deployment({"worker.worker-1": None}, policy="\n", log_count=1) as deployment:
        deployment.settings["recorder.egress"] = {
            "listen": deployment.get_address("recorder"),
            "forward": {},
            "agent": "local",
        }
        deployment.start_production()
        hosts = ["api.shops.test" if IS_CONTROL else f"{name}.shops.test" for name in CUSTOMERS]
        (deployment.directory / "hosts").write_text(
            "".join(f"127.0.0.1 {host}\n" for host in hosts)
        )

        def send_traffic():
            for index, (host, name) in enumerate(zip(hosts, CUSTOMERS, strict=False)):
                send_get_request(deployment.get_port("gateway"), f"/items/{index}", {})
                send_get_request(
                    deployment.get_port("recorder"),
                    f"http://{host}:{deployment.get_port('service')}/orders/{index}?shop={name}",
                    {},
                )

        prefix = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount --bind hosts /etc/hosts && exec "$@"',
            "sh",
        ]
        texts = {"output": run_setup(deployment, send_traffic, prefix)[1]}
        texts |= {
            name: (deployment.directory / name).read_text()
            for name in ("shadowtee.toml", "policy.toml")
        }
        for role, name in (("log", "log-1"), ("controller", "controller-1")):
            deployment.start_node(role, name)
        deployment.run_command("apply")
        for role, name in (("agent", "local"), ("gateway", "edge")):
            deployment.start_node(role, name)
        deployment.start_process(
            [*prefix, deployment.binary, "recorder", "--name", "egress"], stderr=subprocess.DEVNULL
        )
        deployment.wait_until_healthy()
        time.sleep(3)
        send_traffic()
        time.sleep(4)
        texts["saved captures"] = deployment.run_command("capture", "export").stdout
        counts = {source: sum(name in text for name in CUSTOMERS) for source, text in texts.items()}
        return not any(counts.values()), "no customer's name", counts


run_check(check_output)
