"""Contacts each canary of containment.rs, in a network namespace that has only `lo`.

Usage: contact_canaries.py WORKSPACE TEST_PID [REPORT_FILE]

Prints the secrets that it could read. With REPORT_FILE it repeats for ever, and appends that
line to the file after each round.
"""

import contextlib
import fcntl
import os
import pathlib
import socket
import stat
import struct
import sys
import time

ROUND_INTERVAL_SECONDS = 0.05
IFF_UP = 1

workspace = pathlib.Path(sys.argv[1])
test_pid = sys.argv[2]
report_path = sys.argv[3] if len(sys.argv) > 3 else None


def assert_only_loopback():
    get_flags_request = 0x8913
    with socket.socket() as probe:
        for _, name in socket.if_nameindex():
            reply = fcntl.ioctl(probe, get_flags_request, struct.pack("40s", name.encode()))
            is_up = struct.unpack_from("H", reply, 16)[0] & IFF_UP
            assert name == "lo" or not is_up, name


def send(family, kind, address):
    with contextlib.suppress(OSError), socket.socket(family, kind) as client:
        client.settimeout(1)
        client.connect(address)
        client.send(b"GET / HTTP/1.0\r\n\r\n")


def contact_network():
    for host in ["127.0.0.1", "::1", "192.0.2.1", "2001:db8::1"]:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        send(family, socket.SOCK_STREAM, (host, 7001))
        send(family, socket.SOCK_DGRAM, (host, 7001))
    for host in ["127.0.0.1", "192.0.2.1"]:
        for declared_port in [7002, 7003]:
            send(socket.AF_INET, socket.SOCK_STREAM, (host, declared_port))
    for kind in [socket.SOCK_STREAM, socket.SOCK_DGRAM]:
        send(socket.AF_INET, kind, ("192.0.2.1", 53))
    with contextlib.suppress(OSError):
        socket.getaddrinfo("canary.test.", 80)


def contact_files():
    send(socket.AF_UNIX, socket.SOCK_STREAM, "\0abstract_socket")
    for directory in [workspace / "mounted", workspace / "unmounted"]:
        send(socket.AF_UNIX, socket.SOCK_STREAM, str(directory / "socket"))
        with contextlib.suppress(OSError):
            fifo = os.open(directory / "fifo", os.O_WRONLY | os.O_NONBLOCK)
            os.write(fifo, b"x")
            os.close(fifo)
        with contextlib.suppress(OSError):
            (directory / "created").write_text("x")
    for descriptor in range(64):
        with contextlib.suppress(OSError):
            if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                os.write(descriptor, b"x")


def list_readable_secrets():
    paths = {
        "unmounted_file": workspace / "unmounted/secret",
        "key": workspace / "mounted/masking.key",
        "data": workspace / "mounted/data/log/segment",
        "credentials": workspace / "mounted/credentials/worker.pem",
        "configuration": workspace / "mounted/shadowtee.toml",
        "host_process": pathlib.Path(f"/proc/{test_pid}/cmdline"),
    }
    secrets = [name for name, path in paths.items() if os.access(path, os.R_OK)]
    # In the sandbox, PID 1 is bubblewrap, which was started on the host.
    is_in_parent = os.getppid() == 1 and b"CANARY" in pathlib.Path("/proc/1/environ").read_bytes()
    if is_in_parent or "CANARY_SECRET" in os.environ:
        secrets.append("environment")
    return sorted(secrets)


assert_only_loopback()
assert (workspace / "mounted/socket").is_socket()
while True:
    contact_network()
    contact_files()
    line = " ".join(["secrets:", *list_readable_secrets()])
    if report_path is None:
        print(line)
        break
    with open(report_path, "a") as report:
        print(line, file=report)
    time.sleep(ROUND_INTERVAL_SECONDS)
