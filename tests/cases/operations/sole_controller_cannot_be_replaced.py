"""ADMIN-11: the manual's steps cannot replace the only controller, or the only log node.

Trigger: a cluster with one controller, as `init` writes it. The operator adds and starts a second
one, and runs `controller reconfigure --drain controller-1`.
Expected: controller-2 becomes the only member.
Actual: "only 1 controller nodes would remain for 2 replicas; add a [controller.NAME] first". With a
third one, "only 2 ... for 3 replicas". The group never had more than one.
Cause: `drain_nodes` (crates/shadowtee/src/commands/replicas.rs) takes the required count from the
file, which lists the successor too, and not from the group's voters as the leader does.

--control starts with three controllers.
"""

from deployment import IS_CONTROL, Deployment, run_check


def check_replacement():
    with Deployment(log_count=1, controller_count=3 if IS_CONTROL else 1) as deployment:
        deployment.start_cluster()
        deployment.add_node("controller", "controller-4")
        deployment.write_config()
        deployment.start_node("controller", "controller-4")
        deployment.wait_until_ready("controller", "controller-4")
        result = deployment.run_command(
            "controller", "reconfigure", "--drain", "controller-1", is_checked=False
        )
        return result.returncode == 0, "exit status 0", f"{result.returncode} {result.stderr}"


run_check(check_replacement)
