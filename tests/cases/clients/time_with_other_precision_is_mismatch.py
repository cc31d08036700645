"""CALLER-14: a current time that moves between the database and a JavaScript `Date` is a mismatch.

Needs Node.js and the npm package pg.

Trigger: v1 inserts `created_at` as `now()`. v2 passes `new Date()`, as Sequelize and Prisma do, which has whole
milliseconds. With --control, v1 uses `date_trunc('milliseconds', now())`.
Expected: every request matches, and the gate passes. Both sides store the current time.
Actual: every request is a mismatch, as in `21:14:18.223902` against `21:14:18.223`.
Cause: the frozen clock has microseconds, and a time has no tolerance unless the sides waited (diff/src/timestamp.rs).
"""

import collections
import os
import shutil

from application_fixture import ApplicationCase
from user_cluster import exit_with_result

NODE = os.path.realpath(shutil.which("node"))
SERVER = """
const pool = new (require("pg").Pool)({ connectionString: process.env.DATABASE_URL }).on("error", () => {});
const now = process.env.IS_CONTROL === "1" ? "date_trunc('milliseconds', now())" : "now()";
require("http").createServer(async (request, response) => {
  if (process.env.SERVICE_VERSION === "v2") await pool.query("INSERT INTO orders (created_at) VALUES ($1)", [new Date()]);
  else await pool.query(`INSERT INTO orders (created_at) VALUES (${now})`);
  response.writeHead(204).end();
}).listen(process.env.PORT);
"""
REQUEST_COUNT = 10
case = ApplicationCase(
    'inbound."POST /orders" = {}\ntable.orders.keep = ["id", "created_at"]',
    {"server.js": SERVER},
    [NODE, "server.js"],
    schema="CREATE TABLE orders (id serial PRIMARY KEY, created_at timestamptz NOT NULL);",
    settings={"replay.candidate": '"v2"'},
    mounts=[] if NODE.startswith("/usr/") else [os.path.dirname(NODE)],
)


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("order", "POST", "/orders")
    outcomes = sum(cluster.replay_traffic("v2").values(), collections.Counter())
    exit_with_result(
        {"match": REQUEST_COUNT, "gate": 0}, {**outcomes, "gate": cluster.print_gate()}
    )


case.run_test(test_case)
