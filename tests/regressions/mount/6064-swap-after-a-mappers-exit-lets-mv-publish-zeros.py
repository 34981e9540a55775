"""Owed (M31, M18; semantics.md): if a mapping has outlived its descriptor, the job's exit does not wait for the save, but later calls
on the mount do. `mount --replace` fails no call of a running job, and a job that publishes its result is safe across it.

Instead: a job fills a mapped `tmp` and exits with 0. A replacement that waited for it swaps at once, while the old mount still saves.
`mv tmp final` goes through the new one, and puts the zeros that `tmp` began as in the place of the good result. The old mount's save
then fails with ESTALE, which nobody hears of.

With CONTROL=1 the mount is not replaced.
"""

import os
import subprocess
import sys
import time

from replacing import Replacements
from rig import Cluster, given, promise

SIZE = 150 << 20
JOB = """
import ctypes, os, sys
libc, size = ctypes.CDLL(None), int(sys.argv[2])
libc.mmap.restype = ctypes.c_void_p
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(file, size)
pages = ctypes.c_void_p(libc.mmap(None, size, 3, 1, file, 0))
os.close(file)
print(flush=True), input()
ctypes.memset(pages, ord("n"), size)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mnt = c.mount()
    with Replacements(c, mnt) as replacements:
        for _ in range(2):
            (mnt / "final").write_text("the last good result")
            command = [sys.executable, "-c", JOB, mnt / "tmp", str(SIZE)]
            job = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            job.stdout.readline()
            if os.environ.get("CONTROL") != "1":
                replacements.begin()
            job.communicate(b"\n")
            given(job.returncode == 0, "the job has failed")
            time.sleep(0.05)
            moved = subprocess.run(["mv", mnt / "tmp", mnt / "final"]).returncode
            replacements.finish()
            time.sleep(5)
            written = c.run("cat", "/final").count(b"n")
            promise((moved, written) == (0, SIZE), f"mv exits with {moved}, and final has {written} of {SIZE} bytes")
