"""Faults of workers, log nodes and sandboxes change no verdict on gRPC.

Trigger:  Sessions make unary and streaming calls, whose handlers call a gRPC provider. Meanwhile
          workers, log nodes and sandboxes' helpers are killed and paused.
Expected: Every request with a regression is a mismatch, every other one is a match, and the provider
          gets only production's calls.
Control:  No fault.
"""

import collections
import itertools
import json
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import node_cluster
from grpc_fixture import GrpcCase
from node_cluster import IS_CONTROL_RUN, list_descendants, send_signal
from store_fixture import IS_REGRESSED, SITE_PACKAGES

FAULT_SECONDS = 8
LABELS = ("correct", "wrong_charge", "wrong_stream")

grpc_case = GrpcCase(
    """syntax = "proto3"; package shop;
message Order { int32 cents = 1; string label = 2; }
service Shop { rpc Pay(Order) returns (Order); rpc Track(Order) returns (stream Order); }
service Provider { rpc Charge(Order) returns (Order); }
""",
    """
shared.keep = ["body.cents", "body.label", "body[].cents"]
inbound."POST /shop.Shop/Pay" = {}
inbound."POST /shop.Shop/Track" = {}
outbound."POST /shop.Provider/Charge" = {}
""",
)
case = node_cluster.Case(
    grpc_case.case.policy, environment=grpc_case.case.environment, worker_count=2
)
Order = grpc_case.get_class("Order")
charges = []


@grpc_case.add_handler
def Pay(order, context):
    cents = order.cents + (IS_REGRESSED and order.label == "wrong_charge")
    return grpc_case.call_provider(context, "Charge", Order(cents=cents))


@grpc_case.add_handler
def Track(order, context):
    yield grpc_case.call_provider(context, "Charge", Order(cents=order.cents))
    time.sleep(0.05)
    yield Order(cents=order.cents + (IS_REGRESSED and order.label == "wrong_stream"))


@grpc_case.add_handler
def Charge(order, _context):
    charges.append(order.cents)
    return Order(cents=2 * order.cents)


def write_descriptors(cluster):
    (cluster.directory / "api.binpb").write_bytes(grpc_case.descriptors)
    mounts = json.dumps([str(cluster.directory / "service"), SITE_PACKAGES])
    case.settings |= {"service.v1.mounts": mounts, "service.v2.mounts": mounts}


def send_requests(cluster, stop_event):
    """Return the amounts that production has charged, by label."""
    amounts = collections.defaultdict(list)
    for cents in itertools.count(1000):
        label, method = LABELS[cents % 3], ("Pay", "Track")[cents % 2]
        if (label, method) in (("wrong_charge", "Track"), ("wrong_stream", "Pay")):
            label = "correct"
        metadata = [("x-request-id", f"{label}.{cents}"), ("x-session", f"user{cents // 20}")]
        order, port = Order(cents=cents, label=label), cluster.ports["gateway-1"]
        response = grpc_case.call_method(port, "Shop", method, order, metadata)
        [first, *_] = response if method == "Track" else [response]
        assert first.cents == 2 * cents, f"the call with {cents} cents got {first}"
        amounts[label].append(cents)
        if stop_event.wait(0.1):
            return amounts


def pause_processes(process_ids):
    send_signal(process_ids, signal.SIGSTOP)
    time.sleep(FAULT_SECONDS)
    send_signal(process_ids, signal.SIGCONT)


def list_helpers(cluster):
    return [
        process.process_id
        for worker in cluster.workers
        for process in cluster.list_sandbox_processes(worker)
        if "sandbox helper" in process.command
    ]


def inject_faults(cluster):
    for number in (1, 2):
        for node in (("worker", f"worker-{number}"), ("log", f"log-{number}")):
            time.sleep(FAULT_SECONDS)
            cluster.stop_node(*node)
            time.sleep(FAULT_SECONDS)
            cluster.start_node(*node)
        pause_processes(list_helpers(cluster)[number::3])
        time.sleep(FAULT_SECONDS)
        send_signal(list_helpers(cluster)[number::3], signal.SIGKILL)
        time.sleep(FAULT_SECONDS)
        process_id = cluster.nodes["worker", f"worker-{3 - number}"].pid
        pause_processes([process_id, *list_descendants(process_id)])


def test_case(cluster):
    cluster.start_run()
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        traffic = executor.submit(send_requests, cluster, stop_event)
        try:
            if not IS_CONTROL_RUN:
                inject_faults(cluster)
            time.sleep(FAULT_SECONDS)
        finally:
            stop_event.set()
    amounts = traffic.result()
    expected = {
        label: {"match" if label == "correct" else "mismatch": len(amounts[label])}
        for label in LABELS
    }
    actual = {label: dict(counts) for label, counts in cluster.finish_run().items()}
    print(cluster.run_command("ledger"))
    return (expected, True), (actual, charges == sorted(itertools.chain(*amounts.values())))


node_cluster.create_server = grpc_case.create_server
case.run_test(test_case, write_descriptors)
