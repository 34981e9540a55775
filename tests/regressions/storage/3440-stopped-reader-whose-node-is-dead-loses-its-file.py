"""Owed (M7, H8): a reader keeps its open file, also while its mount is stopped and one metadata node is dead.

Instead only one node had heard of the file. If that was the dead one, the file was purged and `read` gave EIO.

With CONTROL=1 no node dies.
"""

import os
import signal
import subprocess
import time

from rig import Cluster, given, promise, within

# Each mount chooses two of the three nodes.
MOUNTS = 8
RETENTION_SECONDS = 2

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2, "--retention", f"{RETENTION_SECONDS}s") as c:
    data, readers = os.urandom(900_000), []
    c.run("put", "-", "/unread", data=os.urandom(20_000_000))
    used = lambda: c.json("df")[0]["used_bytes"]
    given(within(30, lambda: used() > 20_000_000), "the files take no room")
    for n in range(MOUNTS):
        c.run("put", "-", f"/{n}", data=data)
        command = ["sh", "-c", 'exec 3<"$0"; echo; read _; exec cat <&3', (mount := c.mount()) / str(n)]
        readers.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        readers[-1].stdout.readline()
        c.mounts[mount].send_signal(signal.SIGSTOP)
    if os.environ.get("CONTROL") != "1":
        c.kill(c.nodes(role="meta")[0]["name"])
    c.run("rm", *(f"/{n}" for n in range(MOUNTS))), c.run("rm", "/unread")
    # Purging pauses until the dead node's work has been taken over.
    within(80, lambda: used() < 20_000_000)
    # The dead node's last pins outlast it by a retention period.
    time.sleep(3 * RETENTION_SECONDS)
    for process in c.mounts.values():
        process.send_signal(signal.SIGCONT)
    lost = [n for n, reader in enumerate(readers) if reader.communicate(b"\n")[0] != data]
    promise(not lost, f"these open files were purged: {lost}")
