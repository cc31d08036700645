"""MAINT-3: a restore of both the controller and the log undoes the kill switch if every agent has lost its cache.

Trigger:  a backup, `apply --disable`, and a restore of that backup while the agent's host is replaced.
Expected: only `apply --enable` resumes copying.
Actual:   requests are copied again.
Baseline: the agent keeps running.
"""

import time

from baseline_checks import check_variants, select_labels
from cluster_backup import copy_stopped_nodes
from deployment import Deployment

with Deployment({"worker.worker-1": None}) as deployment:
    deployment.start_cluster()
    copy_stopped_nodes(deployment, "data", "backup")
    deployment.run_command("apply", "--disable")
    saved_counts = {}
    for label in select_labels("new_agent"):
        time.sleep(4)
        if label == "new_agent":
            deployment.stop_node("local")
            (deployment.directory / "data/agent/local/settings.json").unlink()
        copy_stopped_nodes(deployment, "backup", "data")
        if label == "new_agent":
            deployment.start_node("agent", "local")
        time.sleep(8)
        deployment.send_item_requests(20)
        time.sleep(4)
        saved_counts[label] = deployment.get_saved_count()
    check_variants(saved_counts, 0)
