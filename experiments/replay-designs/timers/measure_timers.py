"""Measures who gets a Node service's late effects, and the service's CPU time, for three ways to cover a 5 s call window."""

import ctypes
import mmap
import os
import signal
import socket
import struct
import subprocess
import tempfile
import time

REQUEST_COUNT = 4096
CALL_WINDOW_NS = 5_000_000_000
# Every request sets a harmless 1 s timer. Route "a" has 5% of the requests, and one in five of those has an effect 200 ms later.
SERVICE = """
const write = line => require('fs').writeSync(1, line + '\\n');
setInterval(() => process.memoryUsage.rss(), 100);
const server = require('net').createServer(client => client.on('data', data => {
    const id = Number(data);
    setTimeout(() => {}, 1000);
    if (id % 100 == 0) setTimeout(() => setTimeout(() => write(id), 100), 100);
    client.write('ok');
})).listen(0, '127.0.0.1', () => write(server.address().port));
"""
libc = ctypes.CDLL(None)


def get_route(request_id):
    return "a" if request_id % 20 == 0 else "b"


class Service:
    def __init__(self, directory, is_virtual):
        with open(f"{directory}/page", "w+b") as file:
            file.truncate(4096)
            self.page = mmap.mmap(file.fileno(), 0)
        struct.pack_into("q", self.page, 0, time.monotonic_ns())
        preload = (
            {"LD_PRELOAD": f"{directory}/clock.so", "CLOCK_FILE": f"{directory}/page"}
            if is_virtual
            else {}
        )
        self.process = subprocess.Popen(
            ["node", "-e", SERVICE], stdout=subprocess.PIPE, bufsize=0, env=os.environ | preload
        )
        self.client = socket.create_connection(("127.0.0.1", int(self.process.stdout.readline())))
        os.set_blocking(self.process.stdout.fileno(), False)
        self.is_virtual, self.fields = is_virtual, memoryview(self.page).cast("q")
        time.sleep(0.2)

    def wait_until_idle(self, wait_count):
        deadline = time.monotonic() + 5
        while self.fields[2] == wait_count:
            assert time.monotonic() < deadline, "the service was not idle within 5 s"

    def execute_request(self, request_id):
        wait_count = self.fields[2]
        self.client.send(b"%d" % request_id)
        self.client.recv(2)
        self.wait_until_idle(wait_count) if self.is_virtual else time.sleep(0.001)
        return self.read_effects()

    def drain_timers(self):
        end_ns = self.fields[0] + CALL_WINDOW_NS
        while self.fields[0] < end_ns:
            self.fields[0], wait_count = min(self.fields[1], end_ns), self.fields[2]
            libc.tgkill(self.process.pid, self.process.pid, signal.SIGRTMAX)
            self.wait_until_idle(wait_count)
        return self.read_effects()

    def read_effects(self):
        return [int(line) for line in (self.process.stdout.read(65536) or b"").split()]

    def read_cpu_us(self):
        with open(f"/proc/{self.process.pid}/schedstat") as file:
            return int(file.read().split()[0]) / 1000


def assign_effects(service, group_size):
    """Returns (request, effect) pairs. A group whose drain has an effect is repeated with a drain after each request.

    One route's drain also fires other routes' pending timers, so a product must give late_routes processes of their own.
    """
    pairs, late_routes = [], set()
    for start in range(0, REQUEST_COUNT, group_size):
        for is_repeat in (False, True):
            group_pairs = []
            for request_id in range(start, start + group_size):
                effects = service.execute_request(request_id)
                if service.is_virtual and (
                    is_repeat or group_size == 1 or get_route(request_id) in late_routes
                ):
                    effects += service.drain_timers()
                group_pairs += [(request_id, effect) for effect in effects]
            if not service.is_virtual or group_size == 1 or not service.drain_timers():
                break
        late_routes |= {get_route(request_id) for request_id, _ in group_pairs}
        pairs += group_pairs
    return pairs


with tempfile.TemporaryDirectory() as directory:
    source = os.path.join(os.path.dirname(__file__), "monotonic_clock.c")
    subprocess.run(
        ["gcc", "-O2", "-shared", "-fPIC", source, "-o", f"{directory}/clock.so"], check=True
    )
    for name, is_virtual, group_size in (
        ("real clock, no wait", False, 1),
        ("drain each request", True, 1),
        ("drain each 256", True, 256),
    ):
        service = Service(directory, is_virtual)
        try:
            start_us = service.read_cpu_us()
            pairs = assign_effects(service, group_size)
            print(
                f"{name}: {(service.read_cpu_us() - start_us) / REQUEST_COUNT:.0f} us per request,",
                f"{sum(request_id == effect for request_id, effect in pairs)} of {REQUEST_COUNT // 100 + 1} late effects have the right owner,",
                f"{sum(request_id != effect for request_id, effect in pairs)} a wrong one",
            )
        finally:
            service.process.kill()
