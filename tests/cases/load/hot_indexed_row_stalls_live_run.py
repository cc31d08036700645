"""LOAD-6: a hot row whose updates change an indexed column makes a live run fall behind.

Trigger:  As in hot_row_stalls_live_run.py, with an index on the counter.
Expected: Every request has its verdict within 30 s of the last one.
Actual:   7 of 40 have, at 4,000 updates a second.
Cause:    Inferred. Each update inserts an entry into the primary key's index, whose check for
          uniqueness visits every retained version of the row.
Control:  The same updates are spread over 100,000 rows.
Needs:    `pgbench` among PostgreSQL's programs.
"""

import re
import subprocess

from node_cluster import IS_CONTROL_RUN, Case, HarnessError

UPDATES_PER_SECOND = 3000
DURATION_SECONDS = 40
VERDICT_TIMEOUT_SECONDS = 30
UPDATED_ROW_COUNT = 100_000 if IS_CONTROL_RUN else 1

case = Case(
    schema="""
CREATE TABLE counters (id int PRIMARY KEY, total bigint);
INSERT INTO counters SELECT id, 0 FROM generate_series(1, 100000) id;
CREATE INDEX ON counters (total);
CREATE TABLE items (id int PRIMARY KEY, price int);
INSERT INTO items VALUES (7, 450);
""",
    policy="""
inbound."GET /price".keep = ["body.price"]
shared.keep = ["body.price"]
table."*".keep = ["id", "total", "price"]
""",
    settings={"replay.candidate": '"v1"'},
)


@case.add_route("GET /price")
def get_price(request):
    return dict(request.execute_sql("SELECT price FROM items WHERE id = 7")[0])


def start_writer(cluster):
    script_path = cluster.directory / "writer.sql"
    script_path.write_text(
        f"\\set id random(1, {UPDATED_ROW_COUNT})\n"
        "UPDATE counters SET total = total + 1 WHERE id = :id;\n"
    )
    options = f"-n -M prepared -R {UPDATES_PER_SECOND} -T {DURATION_SECONDS} -f {script_path}"
    command = [cluster.bin_directory / "pgbench", *options.split(), cluster.database_url]
    return cluster.start_process(command, stdout=subprocess.PIPE, text=True)


def test_case(cluster):
    from load_support import send_in_parallel, watch_run

    cluster.start_run()
    writer = start_writer(cluster)
    send_in_parallel(
        lambda _: cluster.send_request("read", "GET", "/price"), DURATION_SECONDS, 1, 1
    )
    update_rate = float(re.search(r"tps = ([\d.]+)", writer.communicate()[0])[1])
    print(f"production committed {update_rate:.0f} updates a second")
    if update_rate < 0.9 * UPDATES_PER_SECOND:
        raise HarnessError(f"update_rate {update_rate} is below UPDATES_PER_SECOND")
    settled_count = watch_run(cluster, DURATION_SECONDS, VERDICT_TIMEOUT_SECONDS)[-1].settled_count
    return f"{DURATION_SECONDS} verdicts", f"{settled_count} verdicts"


case.run_test(test_case)
