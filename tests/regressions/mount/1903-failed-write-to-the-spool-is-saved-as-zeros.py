"""Owed (P1, P3, M1): an `fsync` or a close that returns 0 has saved exactly the bytes that were written.

Instead, if the spool's disk fails writes for a while, the file is saved with zeros in their place, and every `write`, the `fsync` and the
close return 0. Linux reports a failed write-back only to `fsync`, and then lets go of the pages as of any that are clean. The mount neither
asks for that error nor keeps a checksum of what it has spooled. Needs root, for a loop device.
"""

import contextlib
import os
import subprocess
from pathlib import Path

from rig import Cluster, given, leave, promise

CONTROL = os.environ.get("CONTROL") == "1"
MIB = 1 << 20


def run(*command):
    given(subprocess.run(list(map(str, command)), capture_output=True).returncode == 0, f"{command} failed")


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8) as c, contextlib.ExitStack() as undo:
    # The spool is on ext4, on a thinly provisioned disk. That fails writes while its pool is full.
    pool, spool = c.root / "pool", c.root / "spool"
    for point in pool, spool:
        point.mkdir()
        undo.callback(subprocess.run, ["umount", "-l", point], capture_output=True)
    run("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", pool)
    run("truncate", "-s", "120M", pool / "disk")
    run("mkfs.ext4", "-q", "-b", 4096, "-N", 64, "-E", "lazy_itable_init=0,lazy_journal_init=0", pool / "disk")
    run("fallocate", "-l", "6M", pool / "disk")
    run("mount", "-o", "loop,dioread_lock", pool / "disk", spool)
    mount = c.mount("east", "--spool", spool)
    if not CONTROL:
        subprocess.run(["dd", "if=/dev/zero", f"of={pool}/neighbour", "bs=1M"], capture_output=True)

    data = os.urandom(8 * MIB)
    try:
        file = os.open(mount / "result", os.O_CREAT | os.O_WRONLY)
        for at in reversed(range(0, len(data), MIB)):
            given(os.pwrite(file, data[at : at + MIB], at) == MIB, "a write was short")
        # What the kernel does by itself, after 30 s and when it needs the memory: it writes pages back, and drops clean ones.
        for link in Path(f"/proc/{c.mounts[mount].pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(link).startswith(f"{spool}/"):
                    with open(link, "rb") as spooled:
                        with contextlib.suppress(OSError):
                            os.fdatasync(spooled)
                        os.posix_fadvise(spooled.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        (pool / "neighbour").unlink(missing_ok=True)
        os.fsync(file)
        os.close(file)
    except OSError as error:
        given(not CONTROL, f"the writer heard {error}")
        leave(0, f"the writer heard of it: {error}")
    saved = c.run("cat", "/result")
    wrong = [at for at in range(0, len(data), 4096) if saved[at : at + 4096] != data[at : at + 4096]]
    zeros = sum(saved[at : at + 4096] == bytes(4096) for at in wrong)
    promise(
        saved == data,
        f"fsync and close returned 0, and {len(wrong)} of {len(data) // 4096} saved pages are wrong, {zeros} of them zeros",
    )
