"""Imitates a host's boot: an empty /dev/shm, a new boot ID, and a monotonic clock that restarts."""

import ctypes
import random
import subprocess
import time
import uuid
from pathlib import Path

CLONE_NEWNS = 0x20000
TEST_HOSTS = "127.0.0.1 payments.test messages.test undeclared.test canary.test\n"


class Boot:
    """Moves this process into its own mount namespace, where the fake providers have names."""

    def __init__(self, output_directory: Path, has_sandboxes: bool) -> None:
        self.output_directory, self.has_sandboxes = output_directory, has_sandboxes
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        self.replace_file("/etc/hosts", Path("/etc/hosts").read_text() + "\n" + TEST_HOSTS)
        self.reboot()

    def replace_file(self, target: str, content: str) -> None:
        source = self.output_directory / Path(target).name
        source.write_text(content)
        subprocess.run(["mount", "--bind", source, target], check=True)

    def reboot(self) -> None:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
        # A sandbox cannot mount /proc while a part of the host's is covered.
        if not self.has_sandboxes:
            self.replace_file("/proc/sys/kernel/random/boot_id", f"{uuid.uuid4()}\n")
        offset = -int(time.monotonic() * random.uniform(0.5, 1))
        self.command_prefix = ["unshare", f"--monotonic={offset}", f"--boottime={offset}", "--time"]
