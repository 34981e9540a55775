"""Owed (M5, M7): an update that was worked out from an old version never goes into a newer one.

Instead, a forked worker that only reads a mapping which it has inherited moves its parent's descriptor to the newest version. The
parent has read the old one, and has taken no lock and touched no page. Its write undoes another client's save, with no error.

With CONTROL=1 the worker touches nothing.
"""

import errno
import mmap
import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("put", "-", "/count", data=b"1")
    file = os.open(c.mount() / "count", os.O_RDWR)
    pages, count = mmap.mmap(file, 0), int(os.read(file, 9))
    c.run("put", "--replace", "-", "/count", data=b"7")
    if not (worker := os.fork()):
        os._exit(0 if CONTROL or pages[0] else 1)
    os.waitpid(worker, 0)
    try:
        os.pwrite(file, b"%d" % (count + 1), 0), os.fsync(file)
    except OSError as error:
        given(error.errno == errno.ESTALE, f"the save gave {error}")
    promise(c.run("cat", "/count") == b"7", "a writer that had read 1 has saved 2 over another's 7")
