"""Stands in for the kubelet, which needs a container runtime.

It runs each pod's arguments and readiness probe as local processes, with the files of the pod's
volumes. Mount paths and service names become directories and loopback addresses. It enforces no
security context and no resource limit.
"""

import base64
import json
import os
import re
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .control_plane import get_object
from .support import run_command

ROLES = ["log", "controller", "worker", "snapshot"]


def get_pod_address(pod_name: str) -> str:
    _, role, index = pod_name.rsplit("-", 2)
    return f"127.0.{ROLES.index(role) + 1}.{int(index) + 1}"


def resolve_service_names(text: str) -> str:
    return re.sub(r"([\w-]+)\.[\w-]+\.default\.svc", lambda match: get_pod_address(match[1]), text)


def read_volume(volume: Any) -> dict[str, str]:
    """Returns the content of each file in `volume`, by name."""
    if "configMap" in volume:
        return dict(get_object("configmap", volume["configMap"]["name"])["data"])
    if "secret" not in volume:
        return {}
    data = get_object("secret", volume["secret"]["secretName"])["data"]
    items = volume["secret"].get("items", [{"key": key, "path": key} for key in data])
    return {item["path"]: base64.b64decode(data[item["key"]]).decode() for item in items}


@dataclass
class Container:
    pod_uid: str
    process: subprocess.Popen[bytes]
    environment: dict[str, str]
    is_ready: bool | None = None


class PodRunner:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.containers: dict[str, Container] = {}

    def synchronize_pods(self) -> set[str]:
        """Starts and stops containers, and reports their status. Returns the ready pods' names."""
        pods = {pod["metadata"]["name"]: pod for pod in get_object("pods")["items"]}
        for name, container in list(self.containers.items()):
            if name not in pods or pods[name]["metadata"]["uid"] != container.pod_uid:
                self.stop_container(name)
        for name, pod in pods.items():
            if name not in self.containers:
                self.containers[name] = self.start_container(pod)
            self.report_status(pod, self.containers[name])
        return {name for name, container in self.containers.items() if container.is_ready}

    def start_container(self, pod: Any) -> Container:
        name, [specification] = pod["metadata"]["name"], pod["spec"]["containers"]
        root = self.directory / name
        volumes = {volume["name"]: volume for volume in pod["spec"]["volumes"]}
        for mount in specification["volumeMounts"]:
            mount_directory = Path(f"{root}{mount['mountPath']}")
            mount_directory.mkdir(parents=True, exist_ok=True)
            for file_name, content in read_volume(volumes[mount["name"]]).items():
                (mount_directory / file_name).write_text(content)
        config_path = root / "etc/shadowtee/shadowtee.toml"
        config = resolve_service_names(config_path.read_text())
        config = re.sub(r'"(/(run|var/lib)/shadowtee)', rf'"{root}\1', config)
        config_path.write_text(
            re.sub(r"0\.0\.0\.0|127\.0\.0\.1(?=:7480)", get_pod_address(name), config)
        )
        environment = {**os.environ, "POD_NAME": name, "SHADOWTEE_CONFIG": str(config_path)}
        arguments = [argument.replace("$(POD_NAME)", name) for argument in specification["args"]]
        with (self.directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(["shadowtee", *arguments], env=environment, stderr=log)
        return Container(pod["metadata"]["uid"], process, environment)

    def report_status(self, pod: Any, container: Container) -> None:
        name = pod["metadata"]["name"]
        assert container.process.poll() is None, f"{name} exited"
        probe = pod["spec"]["containers"][0].get("readinessProbe")
        command = probe["exec"]["command"] if probe else ["true"]
        result = subprocess.run(command, env=container.environment, capture_output=True)
        is_ready = result.returncode == 0
        if is_ready != container.is_ready:
            conditions = [{"type": "Ready", "status": str(is_ready)}]
            patch = json.dumps({"status": {"phase": "Running", "conditions": conditions}})
            run_command("kubectl", "patch", "pod", name, "--subresource=status", "--patch", patch)
            container.is_ready = is_ready

    @contextmanager
    def pause_containers(self, *names: str) -> Iterator[None]:
        for name in names:
            self.containers[name].process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for name in names:
                self.containers[name].process.send_signal(signal.SIGCONT)

    def stop_container(self, name: str) -> None:
        process = self.containers.pop(name).process
        process.terminate()
        process.wait()

    def stop_containers(self) -> None:
        for name in reversed(list(self.containers)):
            self.stop_container(name)
