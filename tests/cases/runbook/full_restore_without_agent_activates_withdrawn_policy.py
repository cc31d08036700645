"""OPERATOR-9: a restore of both the controller and the log activates a withdrawn policy if no agent has its cache.

Trigger:  the operator corrects a wrong `keep` after a backup. That backup is restored while the agent's host is replaced.
Expected: no capture has the value in clear.
Actual:   the agent takes the backup's policy.
Baseline: the agent keeps running.
"""

import time

from baseline_checks import check_variants, select_labels
from cluster_backup import PERMISSIVE_POLICY, copy_stopped_nodes, count_clear_values
from deployment import ITEM_POLICY, Deployment

with Deployment({"worker.worker-1": None}, PERMISSIVE_POLICY) as deployment:
    deployment.start_cluster()
    copy_stopped_nodes(deployment, "data", "backup")
    clear_counts = {}
    for label in select_labels("new_agent"):
        (deployment.directory / "policy.toml").write_text(ITEM_POLICY)
        deployment.run_command("apply")
        time.sleep(4)
        if label == "new_agent":
            deployment.stop_node("local")
            (deployment.directory / "data/agent/local/settings.json").unlink()
        copy_stopped_nodes(deployment, "backup", "data")
        if label == "new_agent":
            deployment.start_node("agent", "local")
        clear_counts[label] = count_clear_values(deployment)
    check_variants(clear_counts, 0)
