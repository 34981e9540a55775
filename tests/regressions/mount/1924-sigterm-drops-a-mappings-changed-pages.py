"""D3, and mounting.md: on a signal "saves under way are finished, streams are saved, and what else is unsaved becomes an
unfinished version".

A program has stored into a shared mapping when the mount gets SIGTERM. No unfinished version is kept, and the bytes are gone.

CONTROL=1: the program uses `pwrite`.
"""

import subprocess
import sys

from rig import Cluster, given, promise, within

JOB = """
import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDWR)
if os.environ.get("CONTROL"):
    os.pwrite(file, b"hello", 0)
else:
    pages = mmap.mmap(file, 0)
    pages[:5] = b"hello"
print(flush=True)
input()
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mount = c.mount("east", "--spool", c.root)
    (mount / "file").write_bytes(bytes(8192))
    job = subprocess.Popen([sys.executable, "-c", JOB, mount / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    try:
        given(job.stdout.readline(), "the program failed")
        c.mounts[mount].terminate()
        c.mounts[mount].wait(60)
    finally:
        job.kill()
    c.mount("east", "--spool", c.root)
    is_kept = lambda: b"unfinished" in c.run("history", "/file") or c.run("cat", "/file").startswith(b"hello")
    promise(within(8, is_kept), "what was stored in the mapping is neither saved nor an unfinished version")
