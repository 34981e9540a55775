"""L7: "Ending an exclusive lock first saves every file that was changed under it. After a lock is lost, every change by its
holder and descendants fails." M31 has jobs go on under `mount --replace`.

A job has a lock file open from before the replacement, and opens its data by an absolute path, which now leads to the new mount.
Its unlock no longer saves that data. And once it has lost the lock in a cut, it still overwrites what the next holder has written.
"""

import contextlib
import fcntl
import os
import subprocess

from replacing import Replacements
from rig import Cluster, given, promise, within


def takes(file):
    try:
        return fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB) is None
    except OSError:
        return False


with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    east, west, wrong = c.mount(), c.mount("west"), []
    (west / "state").write_text("0")
    (west / "lock").touch()
    lock, rivals = open(west / "lock", "r+"), open(east / "lock", "r+")
    with Replacements(c, west, "west") as replacements:
        if not os.environ.get("CONTROL"):
            replacements.begin()

        fcntl.flock(lock, fcntl.LOCK_EX)
        with open(west / "state", "r+b", buffering=0) as state:
            state.write(b"1")
            fcntl.flock(lock, fcntl.LOCK_UN)
            fcntl.flock(rivals, fcntl.LOCK_EX)
            if (seen := (east / "state").read_text()) != "1":
                wrong.append(f"the next holder of the lock read {seen!r}, though '1' was written under it")
            fcntl.flock(rivals, fcntl.LOCK_UN)

        fcntl.flock(lock, fcntl.LOCK_EX)
        c.dev("cut", "west")
        given(within(70, lambda: takes(rivals)), "the lock was not lost")
        (east / "state").write_text("by the new holder")
        c.dev("heal")
        given(within(40, lambda: c.attempt("put", "-", "/probe", region="west").returncode == 0), "the cut did not end")
        within(
            8,
            lambda: (
                subprocess.run(["sh", "-c", f"echo stale > {west}/state"], stderr=subprocess.DEVNULL).returncode == 0
            ),
        )
        if (now := (east / "state").read_text()) != "by the new holder":
            wrong.append(f"a job that had lost its lock replaced the new holder's file with {now!r}")
        promise(not wrong, "; ".join(wrong))
        with contextlib.suppress(OSError):
            lock.close()
        replacements.finish()
