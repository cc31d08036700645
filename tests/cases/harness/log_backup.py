"""Backs up and restores the log of a `Deployment`."""

import shutil

from deployment import wait_until


def copy_stopped_log(deployment, source, destination):
    for name in deployment.list_names("log"):
        deployment.stop_node(name)
    shutil.rmtree(deployment.directory / destination, ignore_errors=True)
    shutil.copytree(deployment.directory / source, deployment.directory / destination)
    for name in deployment.list_names("log"):
        deployment.start_node("log", name)
    for name in deployment.list_names("log"):
        deployment.wait_until_ready("log", name)


def send_saved_requests(deployment, request_count, item_id):
    expected_count = deployment.get_saved_count() + request_count
    deployment.send_item_requests(request_count, item_id)
    wait_until(lambda: deployment.get_saved_count() == expected_count, "the captures", 20)
