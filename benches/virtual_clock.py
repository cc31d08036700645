"""Measures what the virtual clock costs, alternating runs on the real and on the virtual clock.

Usage: python3 benches/virtual_clock.py PATH_TO_SHADOWTEE [ROUND_COUNT]
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

MICROBENCHMARKS = r"""
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
static double read_seconds(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}
static void *do_nothing(void *argument) { return argument; }
static void ignore_signal(int number) {}
#define MEASURE(name, count, scale, statement) { \
    double start = read_seconds(); \
    for (int index = 0; index < count; index++) { statement; } \
    printf("%s %f\n", name, (read_seconds() - start) / count * scale); }
int main(void) {
    struct timespec time;
    pthread_t thread;
    sem_t semaphore;
    char *arguments[] = {"/bin/true", NULL};
    sem_init(&semaphore, 0, 0);
    signal(SIGUSR1, ignore_signal);
    MEASURE("clock_read_ns", 5000000, 1e9, clock_gettime(CLOCK_REALTIME, &time));
    time.tv_sec -= 1;
    MEASURE("expired_wait_us", 5000, 1e6, sem_timedwait(&semaphore, &time));
    MEASURE("signal_us", 5000, 1e6, raise(SIGUSR1));
    MEASURE("thread_us", 2000, 1e6,
            pthread_create(&thread, 0, do_nothing, 0); pthread_join(thread, 0));
    MEASURE("exec_us", 500, 1e6,
            posix_spawn(0, arguments[0], 0, 0, arguments, arguments + 1); wait(0));
}
"""
PYTHON_SERVICE = """
import http.client, http.server, os, sys, time
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    def do_GET(self):
        self.send_response(204)
        self.end_headers()
    def log_message(self, *arguments): pass
server = http.server.ThreadingHTTPServer(("127.0.0.1", 80), Handler)
if os.fork() == 0: server.serve_forever()
for name, headers in [("keep_alive", {}), ("thread_per_request", {"connection": "close"})]:
    client, start = http.client.HTTPConnection("127.0.0.1"), time.monotonic()
    for _ in range(4000):
        client.request("GET", "/", headers=headers)
        client.getresponse().read()
        if headers: client.close()
    print(f"python_{name}_per_second", 4000 / (time.monotonic() - start))
"""
PGBENCH = """
set -e
PATH=$(ls -d /usr/lib/postgresql/*/bin | tail -1):$PATH
export PGDATA=/tmp/cluster PGHOST=127.0.0.1 PGDATABASE=postgres
initdb --no-sync --auth trust >/dev/null
pg_ctl start --silent --log /tmp/log --options '-c fsync=off -k /tmp'
pgbench --initialize --quiet --scale 4 2>/dev/null
pgbench --client 4 --time 4 2>/dev/null | sed -n 's/^tps = \\([0-9.]*\\).*/pgbench_per_second \\1/p'
"""
CLOCK_OPTIONS = {"real": [], "virtual": ["--clock", "2020-01-01T00:00:00Z"]}


def main() -> None:
    binary, round_count = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 3
    results: dict[str, dict[str, list[float]]] = {}
    with tempfile.TemporaryDirectory() as directory:
        program = str(Path(directory, "microbenchmarks"))
        compiler = ["gcc", "-O2", "-pthread", "-x", "c", "-", "-o", program]
        subprocess.run(compiler, input=MICROBENCHMARKS, text=True, check=True)
        for command in [
            [program],
            ["python3", "-c", PYTHON_SERVICE],
            ["sh", "-c", PGBENCH],
        ] * round_count:
            for clock, options in CLOCK_OPTIONS.items():
                arguments = [binary, "sandbox", "exec", *options, "--", *command]
                output = subprocess.check_output(arguments, stdin=subprocess.DEVNULL, text=True)
                for name, value in map(str.split, output.splitlines()):
                    results.setdefault(name, {}).setdefault(clock, []).append(
                        round(float(value), 1)
                    )
    print(json.dumps(results))


if __name__ == "__main__":
    main()
