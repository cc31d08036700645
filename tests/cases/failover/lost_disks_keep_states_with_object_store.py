"""L2: lost_disks_keep_states.py with `[storage.object_store]`, which then has the whole blocks."""

from node_cluster import Cluster, wait_until
from state_loss import check_states_after_losses, create_case
from store_cluster import STORE_SETTINGS, call_store, start_store


def start_object_store(cluster: Cluster) -> None:
    process = start_store(cluster.directory)
    cluster.exit_stack.callback(process.wait)
    cluster.exit_stack.callback(process.kill)


def test_case(cluster: Cluster) -> tuple[object, object]:
    wait_until(
        lambda: not list(cluster.directory.glob("data/log/*/files/*.snapshot/*.block")),
        "the log nodes to delete their copies of the tiered blocks",
    )
    expected, actual = check_states_after_losses(cluster)
    listing = str(call_store("GET", "").stdout)
    tiered_kinds = [kind for kind in ("snapshot", "changes") if f".{kind}/0.block" in listing]
    return (expected, ["snapshot", "changes"]), (actual, tiered_kinds)


create_case(STORE_SETTINGS).run_test(test_case, start_object_store)
