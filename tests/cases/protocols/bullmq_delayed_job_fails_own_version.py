"""PROTOCOL-11: production's own version fails the gate if it adds BullMQ jobs with a delay of 2 s.

Needs Node.js and the npm packages bullmq, ioredis and nodemailer.

Trigger: each order adds a job with `delay: 2000`, which is below `call_window`, and a declared worker
sends its receipt. Orders arrive 100 ms apart. With --control, the jobs have no delay.
Expected: every request matches, and the gate passes.
Actual: 5 to 9 of the 20 verdicts are `not_reproduced` or `state`, both sides have emails outside
any request, and the gate fails.
Cause (inferred): the worker waits in `BZPOPMIN` until the job is due, with a timer of its own 1 s
later. A jump fires both at once (PROTOCOL-14), and the wall clock is then set back (PROTOCOL-2). Jobs
stay in the shared keys, and run in other requests' windows at times that differ between the sides.
"""

import collections
import os
import shutil
import time

from application_fixture import ApplicationCase
from user_cluster import exit_with_result

NODE = os.path.realpath(shutil.which("node"))
SERVER = """
const http = require("http");
const { Queue } = require("bullmq");

const queue = new Queue("receipts", { connection: { host: "127.0.0.1", port: 6379 } });
const options = { delay: process.env.IS_CONTROL === "1" ? 0 : 2000, removeOnComplete: true };
http.createServer((request, response) => {
  let body = "";
  request.on("data", (chunk) => (body += chunk)).on("end", async () => {
    await queue.add("receipt", JSON.parse(body), options);
    response.writeHead(204).end();
  });
}).listen(process.env.PORT);
"""
WORKER = """
const { Worker } = require("bullmq");
const nodemailer = require("nodemailer");

const transport = nodemailer.createTransport({ host: "127.0.0.1", port: 2525, ignoreTLS: true });
const sendReceipt = async ({ data }) => {
  const addresses = { from: "shop@shop.test", to: "customer@customers.test" };
  await transport.sendMail({ ...addresses, subject: "Receipt", text: `Total ${data.total}` });
};
new Worker("receipts", sendReceipt, { connection: { host: "127.0.0.1", port: 6379 } })
  .on("ready", () => console.log("worker ready"));
"""
REQUEST_COUNT = 20
case = ApplicationCase(
    'inbound."POST /orders".keep = ["body.total"]\n'
    'redis."bull:receipts:{id}".keep = ["key.id", "value", "score"]',
    {"server.js": SERVER, "worker.js": WORKER},
    [NODE, "server.js"],
    {"jobs": {"command": [NODE, "worker.js"], "readiness_output": "worker ready"}},
    has_redis=True,
    has_smtp=True,
    mounts=[] if NODE.startswith("/usr/") else [os.path.dirname(NODE)],
)


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("order", "POST", "/orders", {"total": 50 + index})
        time.sleep(0.1)
    time.sleep(3)
    outcomes = sum(cluster.replay_traffic("v1").values(), collections.Counter())
    exit_with_result(
        {"match": REQUEST_COUNT, "gate_exit_status": 0},
        {**outcomes, "gate_exit_status": cluster.print_gate()},
    )


case.run_test(test_case)
