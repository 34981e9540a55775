"""Owed (W4, M7, P3, P6): a quota purges nothing that is open, a reader keeps the version that it opened, and restarting a node
changes no answer.

Instead, once the primary's metadata nodes have been restarted, one by one, while the reader's region is cut off, a removal and a write in a full quota
erase the file that it has long had open. Its `read` gives EIO.

CONTROL=1 leaves the restarts out.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
DATA = os.urandom(8_000_000)

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 9_000_000)
    time.sleep(8)  # A file from the cluster's first five seconds is safe.
    c.run("put", "-", "/q/input", data=DATA), c.run("sync", "--contents", region="west")
    reader = subprocess.Popen(
        ["sh", "-c", 'exec 3< "$0"; echo; read _; exec timeout -s KILL 30 cat <&3', c.mount("west") / "q/input"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    given(reader.stdout.readline(), "the file cannot be opened")
    time.sleep(3)
    c.dev("cut", "west")
    for name in () if CONTROL else ("east-meta-1", "east-meta-2", "east-meta-3"):
        c.dev("stop", name), c.start(name), time.sleep(1)  # Only the leader of the file's shard matters.
    time.sleep(6)
    c.run("rm", "/q/input")
    wrote = c.attempt("put", "--timeout", "15s", "-", "/q/output", data=DATA[:2_000_000])  # It may be refused.
    time.sleep(8)
    c.dev("heal"), c.run("sync", region="west")
    time.sleep(12)  # Purged blocks are erased in the background.
    read, error = reader.communicate(b"\n")
    promise(
        read == DATA,
        f"the put exited with {wrote.returncode}. The reader then got {len(read)} of {len(DATA)} bytes, and {error}",
    )
    print("held")
