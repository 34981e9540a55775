"""Owed (P6b, M24): an output that is saved whole, and whose close has returned 0, can be moved once the fault has ended.

A job has printed everything, and that is saved. Its region is cut off, it closes its output with success, and its mount
is unmounted in good order, as a batch node's is. After the cut, and with a new mount of that spool, the output can never
be renamed or linked: the release of its lease was only in the old mount's memory.

With CONTROL=1 the mount stays until the cut has ended.
"""

import os
import subprocess
import sys
import time
from subprocess import PIPE

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
JOB = "import os, sys; os.write(1, b'whole\\n'); sys.stdin.read(); os.fsync(1); os.close(1)"

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    (spool := c.root / "spool").mkdir()
    west = c.mount("west", "--spool", spool, "--timeout", "5s")
    job = subprocess.Popen(["bash", "-c", f'"$0" -c "$1" > {west}/tmp', sys.executable, JOB], stdin=PIPE)
    given(within(30, lambda: c.attempt("cat", "/tmp").stdout == b"whole\n"), "the output was not saved")
    c.dev("cut", "west")
    given(within(30, lambda: c.attempt("mkdir", "--timeout", "2s", "/d", region="west").returncode == 69), "no cut")
    job.communicate()
    given(job.returncode == 0, "the job's fsync or close has failed")
    if not CONTROL:
        subprocess.run(["umount", west], check=True)
        given(c.mounts[west].wait(60) == 0, "the mount has not ended well")
    # Longer than a request lives.
    time.sleep(6)
    c.dev("heal")
    c.mount("west", "--spool", spool)
    tries = []
    moved = within(
        45, lambda: tries.append(c.attempt("mv", "--timeout", "3s", "/tmp", "/final")) or tries[-1].returncode == 0
    )
    promise(moved, f"45 s after the cut a whole output cannot be moved: {tries[-1].stderr.decode().strip()}")
