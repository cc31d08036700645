"""RECORD-6: saved requests are skipped as `retention_expired` although retention has purged
nothing.

Trigger:  Under steady load, a shadow database is killed while the shard's two followers are
paused for 0.6 s, so that the
          partition restarts while one of its commits is in flight. That is repeated until the
          worker has logged twice that "the log moved the partition's cursor". The pause only
          widens the race: `--no-pause` omits it, and then the chance for each kill depends on
          the commit latency. `--control` pauses the followers 4 times, and kills nothing.
Expected: Every saved request is compared, and nothing is dropped.
Actual:   Requests are dropped as `retention_expired`, while `capture export` still returns all
of them.
Cause:    The new attempt reads the cursor before the old attempt's commit is applied, so its
first commit gets `CursorMismatch`.
          crates/replay/src/run_log.rs:128-130 reports that as `CursorMoved`, which
          crates/replay/src/partition/supervisor.rs:165-171 takes for a purge. From the second
          time, crates/replay/src/partition/purge_margin.rs:33-52 skips 4 s of requests, and
          twice as much each further time, up to 10 minutes. The margin is never reset.
"""

import json
import signal
import sys
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, send_signal, wait_until

MAX_FAULT_COUNT = 16
case = Case(
    schema="CREATE TABLE dishes (id int PRIMARY KEY);",
    snapshot_method="copy",
    policy='[inbound."GET /dishes"]',
)


@case.add_route("GET /dishes")
def list_dishes(request):
    return {}


def get_compared_count(cluster):
    return json.loads(cluster.run_command("ledger", "--json"))["runs"]["1"]["compared"]


def test_case(cluster):
    cluster.start_run()
    is_finished = threading.Event()

    def send_reads():
        while not is_finished.wait(0.03):
            cluster.send_request("read", "GET", "/dishes")

    sender = threading.Thread(target=send_reads, daemon=True)
    sender.start()
    for fault_count in range(1, (4 if IS_CONTROL_RUN else MAX_FAULT_COUNT) + 1):  # noqa: B007
        time.sleep(1)
        compared_count = get_compared_count(cluster)
        wait_until(
            lambda count=compared_count: get_compared_count(cluster) > count, "further verdicts"
        )
        time.sleep(1.5)
        if cluster.read_node_output("worker", "worker-1").count("the log moved") >= 2:
            break
        leader = json.loads(cluster.run_command("status", "--json"))["shards"][0]["leader"]
        follower_ids = [
            cluster.nodes["log", name].pid
            for name in cluster.logs
            if name != leader and "--no-pause" not in sys.argv
        ]
        database_ids = [
            process.process_id
            for process in cluster.list_sandbox_processes()
            if process.version == "v2" and "postgres" in process.command.split()[0]
        ]
        send_signal(follower_ids, signal.SIGSTOP)
        time.sleep(0.25)
        send_signal([] if IS_CONTROL_RUN else database_ids, signal.SIGKILL)
        time.sleep(0.35)
        send_signal(follower_ids, signal.SIGCONT)
    is_finished.set()
    sender.join()
    cluster.finish_run()
    run = json.loads(cluster.run_command("ledger", "--json"))["runs"]["1"]
    exported_count = len(cluster.run_command("capture", "export", "--inbound-only").splitlines())
    moved_count = cluster.read_node_output("worker", "worker-1").count("the log moved")
    print(
        f"{fault_count} iterations, {moved_count} cursor mismatches; {cluster.request_count} sent, {exported_count} still in the log; {run}"
    )
    return "dropped {}", f"dropped {run['dropped']}"


case.run_test(test_case)
