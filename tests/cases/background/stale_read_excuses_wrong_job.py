"""LEDGER-4: a read of a row that staff have changed excuses any wrong write or call of a job.

Trigger: no fault. Every 7 s a job inserts a payout: 100 in production's version, and 10000 in the
candidate. No route writes to any table. Staff change a price after the snapshot, and customers
keep reading it. With --control, the price stays.
"""

import sys
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Request

case = Case(
    policy="""
[inbound."GET /menu"]
keep = ["response.price_cents"]
[table.dishes]
keep = ["id", "price_cents"]
[table.payouts]
keep = ["id", "amount_cents"]
""",
    schema="""
CREATE TABLE dishes (id int PRIMARY KEY, price_cents int);
INSERT INTO dishes VALUES (1, 850);
CREATE TABLE payouts (id serial PRIMARY KEY, amount_cents int);
""",
)


def insert_payouts():
    while True:
        time.sleep(7)
        statement = "INSERT INTO payouts VALUES (DEFAULT, %s)"
        Request.execute_sql(None, statement, 10000 if Request.is_regressed else 100)
        if Request.is_regressed:
            print("wrong payout", flush=True)


@case.add_route("GET /menu")
def get_menu(request):
    return dict(request.execute_sql("SELECT price_cents FROM dishes")[0])


def send_reads(cluster, is_finished):
    while not is_finished.wait(0.15):
        cluster.send_request("read", "GET", "/menu")


def test_case(cluster):
    if not IS_CONTROL_RUN:
        cluster.execute_sql("UPDATE dishes SET price_cents = 990")
    is_finished = threading.Event()
    threading.Thread(target=send_reads, args=(cluster, is_finished), daemon=True).start()
    cluster.start_run()
    time.sleep(30)
    cluster.finish_run()
    is_finished.set()
    paths = cluster.directory.glob("data/worker/*/logs/run-1-slot-0-candidate.log")
    wrong_count = sum(path.read_text().count("wrong payout") for path in paths)
    print(f"the candidate inserted {wrong_count} wrong payouts")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


if "--serve" in sys.argv:
    threading.Thread(target=insert_payouts, daemon=True).start()
case.run_test(test_case)
