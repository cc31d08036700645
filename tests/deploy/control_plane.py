"""A Kubernetes API server with etcd and the workload controllers, on loopback."""

import json
import os
import secrets
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .support import run_command, start_process, wait_until

CONTROLLERS = "statefulset,disruption,serviceaccount"


def get_object(*arguments: str) -> Any:
    return json.loads(run_command("kubectl", "get", "--output=json", *arguments))


def start_control_plane(stack: ExitStack, directory: Path) -> None:
    """Starts the programs, and sets KUBECONFIG. The network namespace must have only `lo`."""
    token, key_path = secrets.token_hex(), directory / "service-accounts.key"
    (directory / "tokens.csv").write_text(f"{token},admin,admin,system:masters\n")
    run_command("openssl", "genrsa", "-out", key_path, "2048")
    cluster = {"server": "https://127.0.0.1:6443", "insecure-skip-tls-verify": True}
    kubeconfig = {
        "apiVersion": "v1",
        "kind": "Config",
        "clusters": [{"name": "test", "cluster": cluster}],
        "users": [{"name": "admin", "user": {"token": token}}],
        "contexts": [{"name": "test", "context": {"cluster": "test", "user": "admin"}}],
        "current-context": "test",
    }
    (directory / "kubeconfig").write_text(json.dumps(kubeconfig))
    os.environ["KUBECONFIG"] = str(directory / "kubeconfig")
    start_process(stack, directory / "etcd.log", "etcd", f"--data-dir={directory}/etcd")
    start_process(
        stack,
        directory / "kube-apiserver.log",
        "kube-apiserver",
        "--etcd-servers=http://127.0.0.1:2379",
        "--bind-address=127.0.0.1",
        # It refuses to advertise a loopback address. Nothing connects to this one.
        "--advertise-address=192.0.2.1",
        "--endpoint-reconciler-type=none",
        "--service-cluster-ip-range=198.51.100.0/24",
        f"--cert-dir={directory}/certificates",
        f"--token-auth-file={directory}/tokens.csv",
        "--service-account-issuer=https://kubernetes.test",
        f"--service-account-key-file={key_path}",
        f"--service-account-signing-key-file={key_path}",
    )
    wait_until("the API server is ready", lambda: run_command("kubectl", "get", "--raw=/readyz"))
    start_process(
        stack,
        directory / "kube-controller-manager.log",
        "kube-controller-manager",
        f"--kubeconfig={directory}/kubeconfig",
        f"--controllers={CONTROLLERS}",
        "--leader-elect=false",
        "--secure-port=0",
    )
    wait_until("the default service account exists", lambda: get_object("serviceaccount/default"))
