"""1,100 routes with 10 matches each must pass the release gate."""

from stress_cluster import (
    configure_cluster,
    exit_with_result,
    get_json,
    run_shadowtee,
    send_request,
    start_cluster,
)

configure_cluster("".join(f'[inbound."GET /r{index}"]\n' for index in range(1100)))
assert start_cluster()
for index in range(11000):
    send_request(f"/r{index % 1100}", index)
run_shadowtee("run", "stop", "--wait", check=True)
gate = run_shadowtee("report", "--check")
exit_with_result(
    gate.returncode == 0,
    f"{get_json('report')['verdicts']}; {gate.stdout.count(': 0 conclusive verdicts')} routes are reported with 0 verdicts",
)
