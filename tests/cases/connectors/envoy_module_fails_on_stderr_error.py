"""Envoy with the module must start when writes to standard error fail, as Envoy without it
does.

ENVOY names the Envoy program (default: `envoy`). libshadowtee_envoy.so must be beside
SHADOWTEE."""

import json
import os
import socket
import subprocess
import time

from stress_cluster import (
    DIRECTORY,
    PORT,
    SHADOWTEE,
    exit_with_result,
    write_file,
)

port = PORT
PREFIX = "type.googleapis.com/envoy.extensions.filters"
router = {"name": "router", "typed_config": {"@type": f"{PREFIX}.http.router.v3.Router"}}
tee = {
    "name": "shadowtee",
    "typed_config": {
        "@type": f"{PREFIX}.http.dynamic_modules.v3.DynamicModuleFilter",
        "dynamic_module_config": {"name": "shadowtee_envoy"},
        "filter_name": "inbound",
        "filter_config": {
            "@type": "type.googleapis.com/google.protobuf.StringValue",
            "value": json.dumps({"agent_socket": f"{DIRECTORY}/tee.sock"}),
        },
    },
}
# The agent is a listener that accepts connections and sends nothing.
agent = socket.create_server(f"{DIRECTORY}/tee.sock", family=socket.AF_UNIX)
exit_statuses = {}
for name, filters, is_stderr_closed in (
    ("module, working stderr", [tee, router], False),
    ("no module, closed stderr", [router], True),
    ("module, closed stderr", [tee, router], True),
):
    manager = {
        "@type": f"{PREFIX}.network.http_connection_manager.v3.HttpConnectionManager",
        "stat_prefix": "users",
        "route_config": {},
        "http_filters": filters,
    }
    listener = {
        "address": {"socket_address": {"address": "127.0.0.1", "port_value": port}},
        "filter_chains": [{"filters": [{"name": "http", "typed_config": manager}]}],
    }
    write_file("envoy.json", json.dumps({"static_resources": {"listeners": [listener]}}))
    read_end, write_end = os.pipe()
    os.close(read_end)
    envoy = subprocess.Popen(
        [
            os.environ.get("ENVOY", "envoy"),
            "-c",
            "envoy.json",
            "--concurrency",
            "1",
            "--disable-hot-restart",
        ],
        restore_signals=False,
        stderr=write_end if is_stderr_closed else subprocess.DEVNULL,
        env={**os.environ, "ENVOY_DYNAMIC_MODULES_SEARCH_PATH": os.path.dirname(SHADOWTEE)},
    )
    time.sleep(5)
    exit_statuses[name] = envoy.poll()
    envoy.terminate()
    envoy.wait()
exit_with_result(
    all(status is None for status in exit_statuses.values()),
    f"exit statuses (None is running): {exit_statuses}",
)
