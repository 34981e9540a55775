"""Owed (H1, M24; semantics.md): a restore brings back a version as it was. Only an output that is open, or was cut short, is kept
from being renamed.

Instead: `job > f` overwrites a good file by mistake, and ends well. `restore --at` brings the good version back with the mark that the
redirection gave it, and from then on no client can rename or link it.

With CONTROL=1 the file is overwritten by a program that opens it itself.
"""

import os
import subprocess
import time

from rig import Cluster, given, promise

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mnt = c.mount()
    c.run("put", "-", "/f", data=b"good\n")
    then = c.json("history", "/f")[0]["time"]
    if os.environ.get("CONTROL") == "1":
        (mnt / "f").write_text("bad\n")
    else:
        subprocess.run(["sh", "-c", 'echo bad > "$0"', mnt / "f"], check=True)
    time.sleep(2)
    c.run("restore", "--at", then, "/f")
    given(c.run("cat", "/f") == b"good\n", "the restore has not brought it back")
    moved = c.attempt("mv", "/f", "/g")
    promise(moved.returncode == 0, f"a whole file that was restored cannot be moved: {moved.stderr.decode().strip()}")
