"""Owed (M7, H8, P3, P5a; semantics.md: a removed version is kept while a client has it open, "while the client is stopped, cut off or
without power"): a reader keeps its file for up to `region_grace` beyond the retention period.

Instead, a cut of a little over the retention period loses a removed file that is open in the cut-off region, and `read` gives EIO.

CONTROL=1 leaves the cut out.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

DATA = os.urandom(8_000_000)

# With a retention of a few seconds, the five seconds for which a pin lasts would hide this.
with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--retention", "40s") as c:
    c.run("put", "-", "/input", data=DATA), c.run("sync", "--contents", region="west")
    reader = subprocess.Popen(
        ["sh", "-c", 'exec 3< "$0"; echo; read _; exec timeout -s KILL 20 cat <&3', c.mount("west") / "input"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    given(reader.stdout.readline(), "the file cannot be opened")
    c.run("rm", "/input"), c.run("sync", region="west")
    time.sleep(1.5)  # The primary hears that west has passed the removal.
    if os.environ.get("CONTROL") != "1":
        c.dev("cut", "west")
    time.sleep(52)  # How long the cut lasts.
    c.dev("heal"), c.run("sync", region="west")
    time.sleep(15)  # Purged blocks are erased in the background.
    read, error = reader.communicate(b"\n")
    promise(read == DATA, f"the reader got {len(read)} of {len(DATA)} bytes, and {error}")
    print("held")
