"""Owed (M13, M24): after a stream's save has failed for good, every mount of its spool refuses to rename it, after a restart too, so
`job > tmp; mv tmp final` never harms `final`.

Instead, if the spool is out of inodes, the record of the failure is never written, not even once there is room again and the mount ends in
good order. The next mount renames the saved prefix over `final`. Needs root, for a tmpfs.
"""

import contextlib
import itertools
import os
import subprocess
import sys
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
# Like zip, it goes back to fill in the header of each member.
JOB = """
import os, time
os.write(1, b"a" * 6_000_000)
time.sleep(4)
os.pwrite(1, b"header", 5_000_000)
os.write(1, b"b" * 1_000_000)
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8) as c:
    spool = c.root / "spool"
    spool.mkdir()
    given(
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,nr_inodes=64", "tmpfs", spool]).returncode == 0,
        "cannot mount a tmpfs",
    )
    try:
        mount = c.mount("east", "--spool", spool)
        c.run("put", "-", "/final", data=b"good")
        # The control's spool is full too, but of bytes.
        with contextlib.suppress(OSError):
            for n in itertools.count():
                (spool / f"other-{n}").write_bytes(bytes(8 << 20 if CONTROL else 0))
        subprocess.run(["sh", "-c", '"$0" -c "$1" > tmp; true', sys.executable, JOB], cwd=mount, capture_output=True)
        for other in spool.glob("other-*"):
            other.unlink()
        time.sleep(5)
        c.mounts[mount].terminate()
        c.mounts[mount].wait(60)
        done = subprocess.run(["mv", "tmp", "final"], cwd=c.mount("east", "--spool", spool), capture_output=True)
        final = c.run("cat", "/final")
        promise(
            final == b"good" or len(final) == 7_000_000,
            f"mv exited with {done.returncode}, and final has {len(final)} of 7000000 bytes",
        )
    finally:
        subprocess.run(["umount", "-l", spool])
