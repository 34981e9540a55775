"""Owed (P6b, O24): a pause costs only time, and running clients learn of replaced nodes by themselves.

Instead a mount that was paused while all the nodes that it knew were replaced never works again, though its cluster file has the new ones.
"""

import os
import signal
import subprocess

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount("east", "--timeout", "5s")
    (mount / "f").write_text("saved")
    read = lambda: subprocess.run(["cat", mount / "f"], capture_output=True)
    if not CONTROL:
        c.mounts[mount].send_signal(signal.SIGSTOP)
    c.dev("down"), c.dev("up")  # So no news of the change waits in the mount's connections.
    for old, new in ((f"east-meta-{n}", f"east-meta-{n + 3}") for n in (1, 2, 3)):
        c.run(
            "admin", "add", new, c.run("dev", "address", c.dir, "east").decode().strip(), "--data-dir", f"../data/{new}"
        )
        c.start(new), c.run("admin", "replace", old, new), c.dev("stop", old)
        if CONTROL:
            read()
    given(c.run("cat", "/f") == b"saved", "a new client with the same cluster file does not work")
    c.mounts[mount].send_signal(signal.SIGCONT)
    promise(
        within(75, lambda: read().stdout == b"saved"),
        f"75 s after its pause the mount still gives: {read().stderr.decode().rpartition(': ')[2].strip()}",
    )
    print("held")
