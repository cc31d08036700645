"""L1: a log node keeps voting after the hypervisor has reported a restore of its virtual machine.

Trigger:  the generation counter in log-1's `/dev/vmclock0` changes while log-3 is down.
Expected: log-1 exits, and its next process waits for log-3, although its marker matches its disk.
Actual:   it continues, and would vote with whatever the snapshot had.
Control:  the counter stays, and log-1 is only restarted.

A regular file in a mount namespace stands in for the device.
"""

import struct

from log_cluster import IS_CONTROL, Cluster, poll_until, run_test, wait_until

COUNTER_PRESENT_FLAG = 1 << 8
# It keeps the shared memory, which has the marker.
MOUNT_SCRIPT = 'mount --bind /dev/shm devices/shm && mount --rbind devices /dev && exec "$@"'
COMMAND_PREFIX = ("unshare", "--mount", "sh", "-c", MOUNT_SCRIPT, "sh")


def write_counter(cluster: Cluster, counter: int) -> None:
    content = struct.pack("<4s20xQ72xQ", b"VCLK", COUNTER_PRESENT_FLAG, counter)
    with (cluster.directory / "devices/vmclock0").open("r+b") as device:
        device.write(content)


def check_restore(cluster: Cluster) -> tuple[bool, str]:
    def is_ready() -> bool:
        return cluster.run_command("ready", "log", "--name", "log-1").returncode == 0

    (cluster.directory / "devices/shm").mkdir(parents=True)
    (cluster.directory / "devices/vmclock0").touch()
    write_counter(cluster, 7)
    cluster.start_node("log-1", command_prefix=COMMAND_PREFIX)
    for name in ("log-2", "log-3"):
        cluster.start_node(name)
    wait_until(is_ready, "log-1 to be ready")
    cluster.stop_node("log-3")
    write_counter(cluster, 7 if IS_CONTROL else 8)
    has_exited = poll_until(lambda: cluster.processes["log-1"].poll() is not None, 20)
    cluster.stop_node("log-1")
    cluster.start_node("log-1", command_prefix=COMMAND_PREFIX)
    has_waited = not poll_until(is_ready, 30 if IS_CONTROL else 8)
    cluster.start_node("log-3")
    wait_until(is_ready, "log-1 to rejoin")
    expected, actual = (not IS_CONTROL,) * 2, (has_exited, has_waited)
    return actual == expected, f"expected (exited, waited) {expected}; actual {actual}"


run_test(check_restore, shard_count=1)
