"""Owed (M5, D2): the bytes of one `writev` with `O_APPEND` stay together, as POSIX says.

Instead the kernel sends a `writev` of over 256 small buffers in pieces, a log's periodic save comes between two of them, and another mount's line lands
in the middle of the record. Every call succeeds.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
FIELDS = [b"x"] * 999 + [b"\n"]
WRITER = f"""
import os, sys, time
log, end, record = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND), time.monotonic() + 10, {[b"".join(FIELDS)] if CONTROL else FIELDS}
while time.monotonic() < end:
    assert os.writev(log, record) == 1000
os.close(log)
"""
OTHER = 'while [ ! -e "$1" ]; do echo other >> "$0" || exit 1; sleep 0.1; done'

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--disk-size", "4GiB", "--retention", "1s") as c:
    one, two = c.mount(), c.mount()
    for n in range(3):
        (one / "log").write_bytes(b"")
        other = subprocess.Popen(["sh", "-c", OTHER, two / "log", c.root / f"stop{n}"])
        wrote = subprocess.run([sys.executable, "-c", WRITER, one / "log"])
        (c.root / f"stop{n}").touch()
        given(other.wait() == wrote.returncode == 0, "a write failed")
        lines = c.run("cat", "/log").splitlines(keepends=True)
        torn = [line for line in set(lines) if line not in (b"other\n", b"".join(FIELDS))]
        promise(
            not torn,
            f"among {len(lines)} lines, records of 1000 bytes were cut into {sorted((len(it), it[-10:]) for it in torn)}",
        )
    print("held")
