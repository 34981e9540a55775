"""X12: the past is closed by what is closed now, and a restore gives back no right that was taken. history.md offers
`cp -r --at TIME DIR NEW` to undo a job, and a copy is no more open than its source.

A user closes a file and a directory that were open by mistake. Strangers can then read neither, nor their past. When she
undoes a job with `cp -r --at`, the copies get the old modes, and strangers read both. `restore --at` keeps them closed.

CONTROL=1 copies a time after they were closed.
"""

import os
import time
from datetime import UTC, datetime

from rig import Cluster, given, promise


def moment():
    time.sleep(1)
    now = datetime.now(UTC).isoformat()
    time.sleep(1)
    return now


os.umask(0o022)
with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 4) as c:
    ann, bob = ["--cluster", c.root / "ann.toml"], ["--cluster", c.root / "bob.toml"]
    c.run("issue", c.dir, "user:1000:1000", ann[1])
    c.run("issue", c.dir, "user:2000:2000", bob[1])
    c.run("mkdir", "/ann")
    c.run("chown", "1000:1000", "/ann")
    c.run(*ann, "mkdir", "-p", "/ann/job/clients")
    for name in ("token", "clients/list", "model"):
        c.run(*ann, "put", "-", f"/ann/job/{name}", data=b"private")
    then = moment()
    c.run(*ann, "chmod", "600", "/ann/job/token")
    c.run(*ann, "chmod", "700", "/ann/job/clients")
    if os.environ.get("CONTROL"):
        then = moment()
    c.run(*ann, "put", "--replace", "-", "/ann/job/model", data=b"spoiled")

    closed = ["token", "clients/list"]
    given(
        all(c.attempt(*bob, "cat", "--at", then, f"/ann/job/{name}").returncode == 1 for name in closed),
        "the past is open",
    )
    c.run(*ann, "cp", "-r", "--at", then, "/ann/job", "/ann/undone")
    given(c.run(*bob, "cat", "/ann/undone/model") == b"private", "the copy is not there")
    opened = [name for name in closed if c.attempt(*bob, "cat", f"/ann/undone/{name}").returncode == 0]
    promise(not opened, f"a stranger who may read neither the originals nor their past reads the copies of {opened}")
