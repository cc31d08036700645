"""The command line and configuration of each proxy."""

import json
from pathlib import Path
from typing import Any

from gateway.processes import RELEASE_DIRECTORY, REPOSITORY, SHADOWTEE, Command

UPSTREAM_PORT = 9000
SHADOW_PORT = 9001
TYPE_PREFIX = "type.googleapis.com/envoy.extensions.filters."
NGINX_CONFIG = """
daemon off; user root; worker_processes 1; pid nginx.pid; error_log stderr crit;
events { worker_connections 8192; }
http {
  access_log off; keepalive_requests 100000000;
  client_max_body_size 16m; client_body_buffer_size 2m; proxy_max_temp_file_size 0;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp;
  uwsgi_temp_path tmp; scgi_temp_path tmp;
  proxy_http_version 1.1; proxy_set_header Connection "";
  upstream live { server 127.0.0.1:UPSTREAM_PORT; keepalive 256; keepalive_requests 10000000; }
  upstream shadow { server 127.0.0.1:SHADOW_PORT; keepalive 256; keepalive_requests 10000000; }
  server {
    listen 127.0.0.1:LISTEN_PORT backlog=4096;
    location / { mirror MIRROR; proxy_pass http://live; }
    location = /mirror { internal; proxy_pass http://shadow$request_uri; }
  }
}
"""


def build_builtin_command(role: str, port: int, agent_socket: Path | None) -> Command:
    addresses = ["--listen", f"127.0.0.1:{port}", "--upstream", f"http://127.0.0.1:{UPSTREAM_PORT}"]
    tee_arguments = ["--agent-socket", str(agent_socket)] if agent_socket else []
    return [SHADOWTEE, role, "--threads", 1, *addresses, *tee_arguments]


def build_nginx_command(directory: Path, port: int, has_mirror: bool) -> Command:
    config = NGINX_CONFIG.replace("MIRROR", "/mirror" if has_mirror else "off")
    for name, value in [("UPSTREAM", UPSTREAM_PORT), ("SHADOW", SHADOW_PORT), ("LISTEN", port)]:
        config = config.replace(f"{name}_PORT", str(value))
    (directory / "nginx.conf").write_text(config)
    return ["nginx", "-e", "stderr", "-p", directory, "-c", directory / "nginx.conf"]


def build_address(port: int) -> dict[str, Any]:
    return {"socket_address": {"address": "127.0.0.1", "port_value": port}}


def build_cluster(name: str, port: int) -> dict[str, Any]:
    endpoints = [{"lb_endpoints": [{"endpoint": {"address": build_address(port)}}]}]
    return {"name": name, "load_assignment": {"cluster_name": name, "endpoints": endpoints}}


def build_filter(type_name: str, **fields: Any) -> dict[str, Any]:
    return {"name": type_name, "typed_config": {"@type": TYPE_PREFIX + type_name, **fields}}


def build_envoy_command(
    directory: Path, port: int, worker_count: int, has_mirror: bool, agent_socket: Path | None
) -> Command:
    filters = [build_filter("http.router.v3.Router")]
    if agent_socket:
        options = json.dumps({"agent_socket": str(agent_socket)})
        module = build_filter(
            "http.dynamic_modules.v3.DynamicModuleFilter",
            dynamic_module_config={"name": "shadowtee_envoy"},
            filter_name="inbound",
            filter_config={
                "@type": "type.googleapis.com/google.protobuf.StringValue",
                "value": options,
            },
        )
        filters.insert(0, module)
    mirrors = [{"cluster": "shadow"}] if has_mirror else []
    action = {"cluster": "production", "request_mirror_policies": mirrors}
    host = {
        "name": "all",
        "domains": ["*"],
        "routes": [{"match": {"prefix": "/"}, "route": action}],
    }
    manager = build_filter(
        "network.http_connection_manager.v3.HttpConnectionManager",
        stat_prefix="users",
        generate_request_id=False,
        route_config={"virtual_hosts": [host]},
        http_filters=filters,
    )
    listener = {
        "address": build_address(port),
        "filter_chains": [{"filters": [manager]}],
        # By default, each run would split the connections between the workers differently.
        "connection_balance_config": {"exact_balance": {}},
    }
    resources = {
        "listeners": [listener],
        "clusters": [
            build_cluster("production", UPSTREAM_PORT),
            build_cluster("shadow", SHADOW_PORT),
        ],
    }
    config_file = directory / "envoy.json"
    config_file.write_text(json.dumps({"static_resources": resources}))
    envoy = next(REPOSITORY.glob(".tools/python/lib/*/site-packages/envoy/_bin/envoy"))
    search_path = f"ENVOY_DYNAMIC_MODULES_SEARCH_PATH={RELEASE_DIRECTORY}"
    flags = ["--concurrency", str(worker_count), "--disable-hot-restart", "--log-level", "error"]
    return ["env", search_path, envoy, "--config-path", config_file, *flags]
