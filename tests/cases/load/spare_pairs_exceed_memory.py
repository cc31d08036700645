"""BOUND-3: nothing bounds the memory of a partition's spare pairs.

Trigger:  Each service process holds 40 MB, and the worker's container has 512 MiB. v2 has a
          regression, whose confirmation needs five new processes of each side.
Expected: The request is a mismatch, and the worker has at most five pairs.
Cause:    `ExecutorPool::start` (replay/src/engine/pool.rs) fixed the numbers of spare pairs.
Control:  The same, since a larger container may have more pairs.

The limit is a file in the script's own mount namespace, and is not enforced.
"""

import ctypes
import subprocess
import sys
from pathlib import Path

from node_cluster import Case

MAX_PAIR_COUNT = 5
CLONE_NEWNS = 0x20000
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")

case = Case(policy='inbound."GET /price".keep = ["body.price"]\nshared.keep = ["body.price"]')
CACHE = b"x" * 40_000_000 if "--serve" in sys.argv else b""


@case.add_route("GET /price")
def get_price(request):
    return {"price": 451 if request.is_regressed else 450}


def limit_memory(_cluster):
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", CGROUP_DIRECTORY], check=True)
    (CGROUP_DIRECTORY / "memory.max").write_text(f"{512 << 20}\n")


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("read", "GET", "/price")
    cluster.wait_for_verdicts()
    processes = cluster.list_sandbox_processes()
    pair_count = len({process.namespace for process in processes if process.version == "v2"})
    print(f"pair_count: {pair_count}")
    actual = dict(cluster.finish_run()["read"]), 1 < pair_count <= MAX_PAIR_COUNT
    return ({"mismatch": 1}, True), actual


case.run_test(test_case, limit_memory)
