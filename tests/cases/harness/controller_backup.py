"""Backs up and restores the controller of a `Deployment`."""

import shutil
from pathlib import Path


def copy_stopped_controller(deployment, source, destination):
    deployment.stop_node("controller-1")
    shutil.rmtree(deployment.directory / destination, ignore_errors=True)
    shutil.copytree(deployment.directory / source, deployment.directory / destination)
    deployment.start_node("controller", "controller-1")
    deployment.wait_until_ready("controller", "controller-1")


def create_generation_after_backup(deployment, restores_backup):
    """Return the directory of a generation that the controller's backup lacks."""
    copy_stopped_controller(deployment, "data/controller", "backup")
    generation = deployment.read_json("snapshot", "create")["generation"]
    if restores_backup:
        copy_stopped_controller(deployment, "backup", "data/controller")
    return Path(generation["directory"])
