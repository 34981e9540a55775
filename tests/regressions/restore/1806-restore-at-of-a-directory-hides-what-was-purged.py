"""H1, quotas.md: `restore --at TIME DIR` gives what the directory held then, and after a purge it "says that it restored only a part".

It exits with 0 and says nothing, though one file of that time is missing, and another name has the bytes of a later file.
"""

import os
import time
from datetime import datetime, timezone

from rig import Cluster, promise

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    c.run("mkdir", "-p", "/q/d")
    c.run("quota", "set", "/q", "--bytes", 9_000_000 if os.environ.get("CONTROL") else 1_000_000)
    held = {"a": b"a" * 400_000, "b": b"b" * 400_000, "c": b"c" * 2_000}
    for name, data in held.items():
        c.run("put", "-", f"/q/d/{name}", data=data)
    time.sleep(0.5)
    then = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
    time.sleep(0.5)
    c.run("rm", "/q/d/a", "/q/d/b")
    c.run("put", "-", "/q/d/b", data=b"L" * 400_000)
    c.run("rm", "-r", "/q/d")
    done = c.attempt("restore", "--at", then, "/q/d")
    back = {name: c.attempt("cat", f"/q/d/{name}").stdout for name in held}
    shown = {name: data[:1] for name, data in back.items()}
    promise(
        back == held or done.returncode != 0,
        f"exit 0 and {done.stdout + done.stderr!r}, but the files begin with {shown}",
    )
    promise(all(data in (b"", held[name]) for name, data in back.items()), f"a later file is back: {shown}")
