"""Owed (M5, D2): the bytes of one `writev` with `O_APPEND` stay together, also if the mount may not trace its caller.

Instead, a log's periodic save came between two of its pieces, where another mount's line could land. So this checks that
each saved length is a whole number of records.
"""

import ctypes
import errno
import os
import platform
import struct
import subprocess
import sys
import time
from collections.abc import Callable

from rig import BINARY, Cluster, given, promise, within

WRITER = """
import os, sys
log, record = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), [b"x" * int(sys.argv[2])] * 1000
while True:
    os.writev(log, record)
"""
libc = ctypes.CDLL(None)


def deny_memory() -> None:
    """As under Yama, the mount can then look at its callers, but not into them."""
    read_memory = {"x86_64": 310, "aarch64": 270}[platform.machine()]
    steps = (0x20, 0, 0, 0), (0x15, 0, 1, read_memory), (6, 0, 0, 0x50000 | errno.EPERM), (6, 0, 0, 0x7FFF0000)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *it) for it in steps))
    assert libc.prctl(22, 2, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0


def drop_ptrace() -> None:
    """Root's other processes then have more rights than the mount, which sees almost nothing of them."""
    assert libc.prctl(24, 19) == 0


def check(name: str, confine: Callable[[], None], field_bytes: int) -> None:
    (point := c.root / name).mkdir()
    command = [BINARY, "mount", "--cluster", c.root / "user.toml", point]
    c.mounts[point] = subprocess.Popen(command, env=c.env(), preexec_fn=confine, stderr=subprocess.DEVNULL)
    given(within(30, lambda: os.path.ismount(point)), "the mount did not come up")
    (point / name).touch()
    writer, lengths = subprocess.Popen([sys.executable, "-c", WRITER, point / name, str(field_bytes)]), set()
    try:
        deadline = time.monotonic() + 60
        while len(lengths) < 6 and time.monotonic() < deadline:
            lengths.add(c.json("stat", f"/{name}")["size"])
            time.sleep(0.2)
    finally:
        writer.kill(), writer.wait()
    promise(len(lengths) == 6, f"{name}: the log was not saved as it grew")
    promise(not (torn := [it for it in lengths if it % (1000 * field_bytes)]), f"{name}: saved with {torn} bytes")


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--disk-size", "4GiB") as c:
    c.run("issue", c.dir, "user:0:0", c.root / "user.toml")
    check("yama", deny_memory, 2)
    # The last piece of each record is too short to have a sequel.
    check("blind", drop_ptrace, 1)
