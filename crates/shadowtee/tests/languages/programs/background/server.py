"""The Python server of background.rs."""

import contextlib
import http.client
import multiprocessing
import queue
import socket
import threading
import time

CACHE = socket.create_connection(("127.0.0.1", 6379))
JOBS = queue.Queue()


def call_provider(connection):
    with contextlib.closing(http.client.HTTPConnection("pay.test")) as provider:
        provider.request("GET", "/")
        provider.getresponse().read()
    connection.sendall(b"finished\n")


def run_jobs():
    while connection := JOBS.get():
        CACHE.sendall(b"INCR jobs\r\n")
        CACHE.recv(64)
        threading.Thread(target=call_provider, args=[connection]).start()


def run_late_job(connection: socket.socket, sleep_count: int) -> None:
    for index in range(sleep_count):
        (threading.Event().wait if index % 2 else time.sleep)(0.7)
    JOBS.put(connection)


threading.Thread(target=run_jobs).start()
LISTENER = socket.create_server(("", 80))
while True:
    client = LISTENER.accept()[0]
    while command := client.recv(1):
        if command == b"t":
            client.sendall(b"%d\n" % (time.time_ns() // 1_000_000))
        elif command == b"w":
            multiprocessing.Semaphore(0).acquire(timeout=0.05)
            client.sendall(b"expired\n")
        elif command.isdigit():
            client.sendall(b"accepted\n")
            threading.Thread(target=run_late_job, args=[client, int(command)]).start()
        else:
            client.sendall(b"accepted\n")
            JOBS.put(client)
