"""mounting.md: "a job may write a file through one [mount] and rename or link it through the other, even before its close".
V6: "After `link` and `unlink`, open writers go on under the new name."

A job opens `tmp`, the mount is replaced, and the job publishes the file without replacing any, by `link` and `unlink`. What it writes
afterwards is lost, with ESTALE from its close.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    mnt, new = c.mount(), None
    file = os.open(mnt / "tmp", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    os.write(file, b"header, ")
    try:
        if not os.environ.get("CONTROL"):
            before = os.stat(mnt).st_dev
            new = subprocess.Popen([BINARY, "mount", "--replace", mnt], env=c.env(), stdout=subprocess.DEVNULL)
            given(within(30, lambda: os.stat(mnt).st_dev != before), "the next mount did not come up")
        os.link(mnt / "tmp", mnt / "final")
        os.unlink(mnt / "tmp")
        try:
            os.write(file, b"body")
            failure = os.close(file)
        except OSError as error:
            failure = error
        saved = c.run("cat", "/final")
        promise(saved == b"header, body" and not failure, f"the writer got {failure}, and the file holds {saved}")
    finally:
        if new:
            new.kill()
            subprocess.run(["umount", "-l", mnt])
