"""A report must name a table that the candidate's migration drops."""

import json

from stress_cluster import (
    DATABASE,
    PSQL,
    configure_cluster,
    exit_with_result,
    run_shadowtee,
    send_request,
    start_cluster,
    start_postgres,
)

start_postgres(
    "create table invoices(id int primary key); insert into invoices select generate_series(1, 50)"
)
configure_cluster(
    '[inbound."GET /a"]',
    candidate_keys=f"migration_command = {json.dumps([*PSQL, 'drop table invoices'])}",
    extra_sections=DATABASE,
)
assert start_cluster()
for index in range(20):
    send_request("/a", index)
run_shadowtee("run", "stop", "--wait", check=True)
report = run_shadowtee("report", "--check")
is_named = "invoices" in report.stdout
exit_with_result(
    is_named, f"the report names invoices: {is_named}; gate exit status {report.returncode}"
)
