"""OPERATOR-9: a restore of both the controller and the log activates a withdrawn policy on the running agents.

Trigger:  The controller and the log nodes are backed up. The operator applies a policy without a wrong
          `keep`. Both are restored, while the agent keeps running with the corrected policy.
Expected: As for `apply --disable`, which the controller learns from an agent, the later change survives or
          `status` has a problem. No capture has the value in clear.
Actual:   The agent returns to the backup's policy, the log saves the field in clear, and `status` has no
          problem with masking. policy.toml lacks the `keep`.
Cause:    `has_lost_fingerprint` (crates/controller/src/fingerprints.rs) compares only the shards' versions.
          The agent's heartbeat has a higher settings version, which only the kill switch uses.
Control:  The nodes restart without the restore.
"""

from cluster_backup import PERMISSIVE_POLICY, copy_stopped_nodes, count_clear_values
from deployment import IS_CONTROL, ITEM_POLICY, Deployment, HarnessError, run_check


def check_policy() -> tuple[bool, str, str]:
    with Deployment({"worker.worker-1": None}, PERMISSIVE_POLICY) as deployment:
        deployment.start_cluster()
        copy_stopped_nodes(deployment, "data", "backup")
        (deployment.directory / "policy.toml").write_text(ITEM_POLICY)
        deployment.run_command("apply")
        if count_clear_values(deployment):
            raise HarnessError("the corrected policy stored CLEAR_VALUE")
        copy_stopped_nodes(deployment, "backup", "unused" if IS_CONTROL else "data")
        clear_count = count_clear_values(deployment)
        actual = f"{clear_count}, problems: {deployment.list_problems()}"
        return clear_count == 0, "0 captures with the clear value", actual


run_check(check_policy)
