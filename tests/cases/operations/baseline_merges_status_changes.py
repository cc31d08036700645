"""ADMIN-9: against a baseline, a new `200 to 500` is shown as the accepted `200 to 201` that `remains`.

Trigger: run 1's candidate answers 201 for production's 200, which a rule accepts. Run 2's
candidate answers 500 there. `report --baseline 1`.
Expected: "Each change of a status, such as 200 to 201, is a difference of its own", so one is `new`.
Actual: one row, "remains ... response: status changed". The gate does fail.
Cause: `list_items` (crates/report/src/baseline.rs) keys a difference without its `status_change`.

--control takes a baseline without a changed status.
"""

import time

from deployment import IS_CONTROL, SERVICE_SOURCE, Deployment, run_check

STATUS_SOURCE = '        status = int(os.environ.get("STATUS", status))\n        encoded ='
ACCEPT_RULE = {
    "action": "accept",
    "field": "status 200 to 201",
    "kind": "changed",
    "reason": "REST",
}


def check_baseline():
    with Deployment(log_count=1, settings={"compare.rule": [ACCEPT_RULE]}) as deployment:
        source = SERVICE_SOURCE.replace("        encoded =", STATUS_SOURCE)
        (deployment.directory / "service/service.py").write_text(source)
        for name, status in [("v2", 200 if IS_CONTROL else 201), ("v3", 500)]:
            service = {**deployment.settings["service.v1"], "environment": {"STATUS": str(status)}}
            deployment.settings[f"service.{name}"] = service
        deployment.start_cluster()
        deployment.run_command("run", "start", "--candidate", "v2")
        time.sleep(1)
        deployment.send_item_requests(12)
        deployment.run_command("run", "stop", "--wait")
        deployment.run_command("run", "start", "--range-of", 1, "--candidate", "v3", "--wait")
        changes = deployment.read_json("report", "--baseline", 1)["baseline"]["changes"]
        return any(it["status"] == "new" for it in changes), "a new difference", changes


run_check(check_baseline)
