"""Owed (M31, M13; semantics.md): a mount does not rename what a failed save has left, also across `mount --replace`.

Instead: the last lines of `job >> tmp` wait for room in a quota, and the job exits with 0. A replacement that waited for it swaps at
once, before it has taken those lines over. `mv tmp final` goes through it, and puts the job's first line in the place of the good result.

With CONTROL=1 the mount is not replaced.
"""

import os
import subprocess
import time

from replacing import Replacements
from rig import Cluster, given, promise, within

GOOD, WHOLE = b"the last good result", b"start\n" + b"x".rjust(5000)
JOB = '(echo start; read go; printf %5000s x; read go; :) >> "$0"'

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mnt, refusals = c.mount(), 0
    with Replacements(c, mnt) as replacements:
        # A periodic save may come before the quota is lowered.
        for top in "abcde":
            c.run("mkdir", f"/{top}"), c.run("put", "-", f"/{top}/final", data=GOOD)
            c.run("quota", "set", f"/{top}", "--bytes", 100_000)
            job = subprocess.Popen(["sh", "-c", JOB, mnt / top / "tmp"], stdin=subprocess.PIPE, bufsize=0)
            given(within(20, lambda top=top: c.attempt("cat", f"/{top}/tmp").stdout), "the job has not begun")
            if os.environ.get("CONTROL") != "1":
                replacements.begin()
            job.stdin.write(b"\n"), time.sleep(0.1)
            c.run("quota", "set", f"/{top}", "--bytes", 1000)
            job.communicate(b"\n")
            time.sleep(0.04)
            moved = subprocess.run(["mv", mnt / top / "tmp", mnt / top / "final"], capture_output=True).returncode
            final = c.run("cat", f"/{top}/final")
            promise(
                final in (GOOD, WHOLE), f"the job exits with {job.returncode}, mv with {moved}, and final is {final}"
            )
            refusals += moved != 0
            # A swap may wait until the lines have room.
            c.run("quota", "set", f"/{top}", "--bytes", 100_000)
            replacements.finish()
    given(refusals, "no lines had to wait")
