"""Sends the workload to nodes on separate machines, and checks the promises afterwards.

The operator starts the nodes and injects the faults: see docs/fault-test.md. The last line of
stdout is JSON, and the exit status is 1 on a violation or a wrong verdict.
"""

import argparse
import json
import signal
import sys
import time
from pathlib import Path

from harness.host import Host, show_progress

from faults import records
from faults.checker import has_failed
from faults.cluster import WorkloadCluster, build_config, write_config
from faults.follow_checker import create_checker
from faults.follower import configure_follower, start_follower
from faults.workload import ALL_ADDRESSES, SNAPSHOT_NAME


class RemoteCluster(WorkloadCluster):
    def create_snapshot(self) -> None:
        # Production admits only its own subnet, and the snapshot node may be in another.
        with Path(self.run_sql("SHOW hba_file").strip()).open("a") as rules:
            rules.write(f"host all all {ALL_ADDRESSES[SNAPSHOT_NAME]}/32 trust\n")
        self.run_sql("SELECT pg_reload_conf()")
        start_follower(self)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="faults.separate_machines", description=__doc__)
    parser.add_argument("directory", type=Path, help="holds the configuration and the records")
    parser.add_argument("--program", type=Path, default="target/release/shadowtee")
    parser.add_argument("--rate", type=int, default=3000, help="requests per second")
    actions = parser.add_subparsers(dest="action", required=True)
    configure = actions.add_parser("configure", help="write the files that every machine needs")
    configure.add_argument("--data-directory", required=True, help="the same on every machine")
    configure.add_argument("--sandboxes-per-shard", type=int, default=8)
    run = actions.add_parser("run", help="run production and the clients on this machine")
    run.add_argument("--seconds", type=int, required=True)
    run.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def configure_machines(host: Host, arguments: argparse.Namespace) -> None:
    config = build_config(arguments.rate)
    config["cluster"]["data_directory"] = arguments.data_directory
    config["replay"]["sandboxes_per_shard"] = arguments.sandboxes_per_shard
    configure_follower(config)
    host.directory.mkdir(parents=True)
    write_config(host, arguments.program.resolve(), config)


def record_traffic(host: Host, arguments: argparse.Namespace) -> None:
    cluster = RemoteCluster(host, arguments.program.resolve(), arguments.rate, arguments.seed)
    cluster.start()
    with records.observe_cluster(cluster):
        with cluster.run_clients():
            show_progress(f"{time.strftime('%T')} sending traffic for {arguments.seconds} s")
            time.sleep(arguments.seconds)
        records.run_step(cluster, records.settle_ledger, cluster)
    records.save_totals(cluster)
    records.save_exports(cluster)


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with Host(arguments.directory.resolve()) as host:
        if arguments.action == "configure":
            configure_machines(host, arguments)
            return 0
        record_traffic(host, arguments)
    result = create_checker(host.directory).check_promises()
    print(json.dumps(result))
    return int(has_failed(result))


if __name__ == "__main__":
    sys.exit(main())
