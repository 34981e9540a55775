"""Owed (W4, M7, P3, P5a, P6): a quota purges nothing that is open, a reader keeps the version that it opened, and cutting off
a region changes no answer.

Instead, with north away, a file that a quota has purged is erased as soon as west, where it has long been open, is cut off too.
The reader's `read` gives EIO.

CONTROL=1 leaves north's cut out.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
DATA = os.urandom(8_000_000)

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("mkdir", "/q"), c.run("quota", "set", "/q", "--bytes", 9_000_000)
    if not CONTROL:
        c.dev("cut", "north")
    time.sleep(8)  # A file from the first five seconds of that cut is safe.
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
    c.run("rm", "/q/input"), c.run("sync", region="west")
    time.sleep(1)  # The primary hears that west has passed the removal.
    c.dev("cut", "west")
    wrote = c.attempt("put", "--timeout", "15s", "-", "/q/output", data=DATA[:2_000_000])  # It may be refused.
    time.sleep(12)  # How long the cut lasts.
    c.dev("heal"), c.run("sync", region="west"), c.run("sync", region="north")
    time.sleep(15)  # Purged blocks are erased in the background.
    read, error = reader.communicate(b"\n")
    promise(
        read == DATA,
        f"the put exited with {wrote.returncode}. The reader then got {len(read)} of {len(DATA)} bytes, and {error}",
    )
    print("held")
