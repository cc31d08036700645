"""The gunicorn application of late_work.rs. It repeats each request as a late call."""

import threading
import time
import urllib.request
from collections.abc import Callable


def poll_forever() -> None:
    while True:
        time.sleep(0.005)


def call_late(path: str) -> None:
    time.sleep(2)
    urllib.request.urlopen(f"http://pay.test{path}", timeout=0.001).close()


def application(environment: dict[str, str], start_response: Callable[..., object]) -> list[bytes]:
    path = environment["PATH_INFO"]
    if path == "/0":
        threading.Thread(target=poll_forever).start()
    threading.Thread(target=call_late, args=[path]).start()
    time.sleep(0.1)
    start_response("204 No Content", [])
    return []
