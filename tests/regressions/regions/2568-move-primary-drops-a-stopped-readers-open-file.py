"""`admin move-primary` makes the cluster forget the open files of a stopped client, which then loses them.

Owed: F1, a move "keeps locks and open files", and H8, an open file is kept for up to `region_grace` beyond the retention period, "while
its client is stopped too". A stopped client's list of open files is only in one metadata node's memory, and a move restarts them all.

With CONTROL=1 the primary stays.
"""

import os
import signal
import subprocess
import time
from subprocess import PIPE

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 2, "--retention", "2s") as c:
    data = os.urandom(2_000_000)
    c.run("put", "-", "/input", data=data)
    point = c.mount("east", "--timeout", "8s")
    reader = subprocess.Popen(
        ["sh", "-c", 'exec 3<"$0"; echo; read go; exec cat <&3', point / "input"],
        bufsize=0,
        stdin=PIPE,
        stdout=PIPE,
        stderr=PIPE,
    )
    given(reader.stdout.readline(), "the file was not opened")
    time.sleep(4)
    c.mounts[point].send_signal(signal.SIGSTOP)
    c.run("rm", "/input")
    if not CONTROL:
        c.run("admin", "move-primary", "west")
    time.sleep(25)
    c.mounts[point].send_signal(signal.SIGCONT)
    read, error = reader.communicate(b"\n", timeout=35)
    promise(read == data, f"the open file is gone: {error.decode().strip()}")
