"""Extends cluster.py for `connectors`: changes of the configuration, and Envoy."""

import glob
import json
import os
import subprocess
import sys
import time

import cluster
from case_support import exit_with_summary

IS_CONTROL = "--control" in sys.argv


def replace_in_config(old_text, new_text):
    assert old_text in cluster.CONFIG_TEMPLATE, f"CONFIG_TEMPLATE lacks {old_text!r}"
    cluster.CONFIG_TEMPLATE = cluster.CONFIG_TEMPLATE.replace(old_text, new_text)


def run_case(case, test_function, starts_shadow=True):
    """`test_function` takes a `cluster.Cluster`, and returns (is_correct, expected, actual)."""
    is_correct, expected, actual = case.run_test(test_function, starts_shadow)
    exit_with_summary(is_correct, f"expected: {expected}; actual: {actual}")


def get_gate_status(running_cluster):
    return subprocess.run(
        [running_cluster.binary, "report", "--check"],
        cwd=running_cluster.directory,
        capture_output=True,
    ).returncode


def remove_builtin_proxies():
    """Leave the gateway's and the recorder's ports to `start_envoy`."""
    lines = cluster.CONFIG_TEMPLATE.splitlines(keepends=True)
    cluster.CONFIG_TEMPLATE = "".join(
        line for line in lines if not line.startswith(("gateway.", "recorder."))
    )
    cluster.CONFIG_TEMPLATE += 'agent.local.socket = "tee.sock"\n'


def build_listener(running_cluster, direction, port_name, routes, **options):
    type_prefix = "type.googleapis.com/envoy.extensions.filters."
    tee_filter = {
        "name": "shadowtee",
        "typed_config": {
            "@type": type_prefix + "http.dynamic_modules.v3.DynamicModuleFilter",
            "dynamic_module_config": {"name": "shadowtee_envoy"},
            "filter_name": direction,
            "filter_config": {
                "@type": "type.googleapis.com/google.protobuf.StringValue",
                "value": json.dumps({"agent_socket": str(running_cluster.directory / "tee.sock")}),
            },
        },
    }
    router = {"name": "router", "typed_config": {"@type": type_prefix + "http.router.v3.Router"}}
    manager = {
        "@type": type_prefix + "network.http_connection_manager.v3.HttpConnectionManager",
        "stat_prefix": direction,
        "route_config": {"virtual_hosts": [{"name": "all", "domains": ["*"], "routes": routes}]},
        "http_filters": [tee_filter, router],
        **options,
    }
    return {
        "name": direction,
        "address": build_address(running_cluster.ports[port_name]),
        "filter_chains": [{"filters": [{"name": "manager", "typed_config": manager}]}],
    }


def build_address(port):
    return {"socket_address": {"address": "127.0.0.1", "port_value": port}}


def start_envoy(running_cluster, extra_routes=(), route_options=None):
    """Start Envoy as deploy/envoy/envoy.yaml configures it. ENVOY and ENVOY_MODULE name the
    program and the module."""
    envoy_path = (
        os.environ.get("ENVOY")
        or glob.glob(".tools/python/lib/*/site-packages/envoy/_bin/envoy")[0]
    )
    module_path = os.path.abspath(
        os.environ.get("ENVOY_MODULE", "target/release/libshadowtee_envoy.so")
    )
    service_route = {
        "match": {"prefix": "/"},
        "route": {"cluster": "service", **(route_options or {})},
    }
    provider_route = {"match": {"prefix": "/"}, "route": {"cluster": "provider"}}
    listeners = [
        build_listener(running_cluster, "inbound", "gateway", [*extra_routes, service_route]),
        build_listener(
            running_cluster, "outbound", "recorder", [provider_route], generate_request_id=False
        ),
    ]
    clusters = [
        {
            "name": name,
            "load_assignment": {
                "cluster_name": name,
                "endpoints": [
                    {
                        "lb_endpoints": [
                            {"endpoint": {"address": build_address(running_cluster.ports[name])}}
                        ]
                    }
                ],
            },
        }
        for name in ("service", "provider")
    ]
    config = json.dumps({"static_resources": {"listeners": listeners, "clusters": clusters}})
    command = [
        os.path.abspath(envoy_path),
        "--disable-hot-restart",
        "--concurrency",
        "2",
        "--log-level",
        "error",
        "--config-yaml",
        config,
    ]
    process = running_cluster.start_process(
        command, env={"ENVOY_DYNAMIC_MODULES_SEARCH_PATH": os.path.dirname(module_path)}
    )
    cluster.wait_until(lambda: cluster.is_listening(running_cluster.ports["gateway"]), "Envoy")
    # The tee gets its configuration and its lease.
    time.sleep(3)
    return process
