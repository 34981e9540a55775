"""Owed (W4, M7, P3): a quota purges nothing that is open, and a reader keeps the version that it opened, whatever becomes of the name.

Instead, if the reader's region is cut off for some seconds, a removal and a write in the primary purge the file that it has long had open, and its
`read` gives EIO.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
DATA = os.urandom(20_000_000)

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 21_000_000)
    c.run("put", "-", "/q/input", data=DATA), c.run("sync", "--contents", region="west")
    reader = subprocess.Popen(
        ["sh", "-c", 'exec 3< "$0"; echo; read _; exec timeout -s KILL 40 cat <&3', c.mount("west") / "q/input"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    given(reader.stdout.readline(), "the file cannot be opened")
    time.sleep(5)
    if not CONTROL:
        c.dev("cut", "west")
    time.sleep(3)
    c.run("rm", "/q/input")
    wrote = c.attempt("put", "--timeout", "15s", "-", "/q/output", data=DATA[:2_000_000])  # It may be refused.
    c.dev("heal"), c.run("sync", region="west")
    time.sleep(30)  # Purged blocks are erased in the background.
    read, error = reader.communicate(b"\n")
    promise(
        read == DATA,
        f"the put exited with {wrote.returncode}. The reader then got {len(read)} of {len(DATA)} bytes, and {error}",
    )
    print("held")
