"""H1, history.md: `restore --at TIME DIR` "gives what the directory held then, except what has been moved out since".

If a file was renamed within the directory after TIME, as a log is when it is rotated, it does not come back at all, and its
name gets the later file that was made there. The exit code is 0.
"""

import os
import time
from datetime import datetime, timezone

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("mkdir", "-p", "/d/out")
    held = {"/d/log": b"monday", "/d/draft": b"text", "/d/out/result": b"good"}
    for path, data in held.items():
        c.run("put", "-", path, data=data)
    time.sleep(0.5)
    then = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(0.5)
    if not os.environ.get("CONTROL"):
        c.run("mv", "/d/log", "/d/log.1")
        c.run("mv", "/d/draft", "/d/final")
    c.run("put", "--replace", "-", "/d/log", data=b"tuesday")
    c.run("put", "--replace", "-", "/d/out/result", data=b"bad")
    c.run("rm", "-r", "/d")
    done = c.attempt("restore", "--at", then, "/d")
    back = {path: c.attempt("cat", path).stdout or None for path in held}
    promise(
        back == held,
        f"it held {held}, and the restore gave {back}, with exit {done.returncode} and {done.stdout + done.stderr!r}",
    )
