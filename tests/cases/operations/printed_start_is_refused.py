"""FLEET-5: `run start --from` refuses the start that `run list` prints.

Trigger: a run starts at its snapshot's time, which is printed in milliseconds.
Expected: a run from its printed start to its printed end has the same requests.

--control uses `--range-of`.
"""

import json

from node_cluster import IS_CONTROL_RUN, Case

case = Case(policy='[inbound."GET /items"]', schema="CREATE TABLE items (id int PRIMARY KEY);")


@case.add_route("GET /items")
def list_items(request):
    return {}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("items", "GET", "/items")
    cluster.finish_run()
    (run,) = json.loads(cluster.run_command("run", "list", "--json"))
    options = (
        ["--range-of", "1"] if IS_CONTROL_RUN else ["--from", run["start"], "--to", run["end"]]
    )
    cluster.call_command("run", "start", *options, "--wait")
    report = json.loads(cluster.run_command("report", "--json"))
    actual = {"run": report["run"]["id"], "match_count": report["verdicts"]["match"]}
    return {"run": 2, "match_count": 1}, actual


case.run_test(test_case)
