"""UI-2: a cancelled run's report lacks its start error if the controller has changed before the run ended.

Trigger:  the candidate cannot start. The worker stops, the controller restarts, and the operator cancels the run.
Expected: the report has the error.
Actual:   it lacks it.
Baseline: the controller keeps running.
"""

from baseline_checks import check_variants, select_labels
from deployment import Deployment, wait_until

ERROR_TEXT = "missing-program"

with Deployment(
    {"service.broken": {"command": [f"/usr/bin/{ERROR_TEXT}"], "port": 8080}}
) as deployment:
    deployment.start_cluster()
    results = {}
    for label in select_labels("new_controller"):
        deployment.run_command("run", "start", "--candidate", "broken")
        deployment.send_item_requests(1)
        wait_until(lambda: ERROR_TEXT in str(deployment.list_problems()), "the start error")
        deployment.stop_node("worker-1")
        if label == "new_controller":
            deployment.stop_node("controller-1")
            deployment.start_node("controller", "controller-1")
            deployment.wait_until_ready("controller", "controller-1")
        deployment.run_command("run", "stop", "--cancel")
        report_problems = deployment.read_json("report")["problems"]
        print(report_problems)
        results[label] = {"has_error": ERROR_TEXT in str(report_problems)}
        deployment.start_node("worker", "worker-1")
    check_variants(results, {"has_error": True})
