"""Tries each way to change this sandbox's clock, and prints those that succeed."""

import ctypes
import glob
import mmap
import os
import time
from pathlib import Path

LIBC = ctypes.CDLL(None)
PAGE_NAME = "shadowtee-clock"
PUNCH_HOLE = 3

[path] = [path for path in glob.glob("/proc/1/fd/*") if PAGE_NAME in os.readlink(path)]
[mapping] = [line for line in Path("/proc/self/maps").read_text().splitlines() if PAGE_NAME in line]
address = int(mapping.split("-")[0], 16)
pointer = ctypes.c_void_p(address)
page, memory = os.open(path, os.O_RDWR), os.open("/proc/self/mem", os.O_RDWR)
attempts = {
    "write": lambda: os.write(page, bytes(8)),
    "truncate": lambda: os.ftruncate(page, 0) is None,
    "punch a hole": lambda: (
        LIBC.fallocate(page, PUNCH_HOLE, ctypes.c_long(0), ctypes.c_long(8)) == 0
    ),
    "mmap": lambda: mmap.mmap(page, 8),
    "mprotect": lambda: LIBC.mprotect(pointer, 8, mmap.PROT_READ | mmap.PROT_WRITE) == 0,
    "madvise": lambda: LIBC.madvise(pointer, 8, mmap.MADV_REMOVE) == 0,
    "/proc/self/mem": lambda: os.pwrite(memory, bytes(8), address),
}


def is_successful(attempt):
    try:
        return attempt()
    except OSError:
        return False


print("succeeded:", [name for name, attempt in attempts.items() if is_successful(attempt)])
print("processes:", sorted(path.read_text().strip() for path in Path("/proc").glob("[0-9]*/comm")))
print("year:", time.gmtime().tm_year)
