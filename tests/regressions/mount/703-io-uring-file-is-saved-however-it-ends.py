#!/usr/bin/env python3
"""Owed (P1; semantics.md, rule 3): a direct descriptor of an io_uring is saved when it ends, by a close, an exit or a death.

The kernel sends no flush for any of those. It must not matter what else has the file open, how late the mount hears of
the end, or whether the mount is root's: the script runs again in a user namespace.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

from rig import Cluster, given, promise, within
from ring import Files, killed_after

OPENS = "files.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)"
WRITES = "files.write(b'new')"
CHILD_WRITES = f"killed_after(lambda _: {WRITES}); files.n += 1; files.done += 1"

# What a writer does before it is killed, and what that leaves.
CASES = {
    f"{OPENS}, {WRITES}": b"new",
    f"{OPENS}, {WRITES}, files.close()": b"new",
    f"{OPENS}, {WRITES}, os._exit(0)": b"new",
    f"{OPENS}, {WRITES}, files.ring.close(), files.sqes.close(), os.close(files.fd)": b"new",
    f"{OPENS}": b"",
    f"{OPENS}, files.close()": b"",
    f"path.unlink(), {OPENS}, {WRITES}": b"new",
    f"path.unlink(), {OPENS}, {WRITES}, files.close()": b"new",
    "path.unlink(), files.open(path, os.O_WRONLY | os.O_CREAT)": b"",
    f"files.open(path, os.O_WRONLY | os.O_APPEND), {WRITES}": b"oldnew",
    f"os.open(path, os.O_WRONLY | os.O_TRUNC), files.open(path), {WRITES}": b"new",
    f"os.open(path, os.O_WRONLY | os.O_TRUNC), files.open(path), {WRITES}, files.close()": b"new",
    f"files.open(path), os.close(os.open(path, os.O_WRONLY)), {WRITES}": b"new",
    f"files.open(path), files.open(path, number=1), {WRITES}, files.close(1)": b"new",
    f"{OPENS}, files.write(b'1st'), os.open(path, os.O_RDONLY), files.close(), {OPENS}, {WRITES}": b"new",
    f"{OPENS}; {CHILD_WRITES}": b"new",
    f"{OPENS}; {CHILD_WRITES}; files.close()": b"new",
    f"{OPENS}; killed_after(lambda _: ({WRITES}, files.close()))": b"new",
}


def start(steps: str, path: Path) -> int:
    """A writer that has taken the steps, and is stopped unless it has exited."""
    if (child := os.fork()) == 0:
        try:
            exec(steps, {"files": Files(), "path": path, "os": os, "killed_after": killed_after})
            os.kill(os.getpid(), signal.SIGSTOP)
        finally:
            os._exit(3)
    state = os.waitid(os.P_PID, child, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    given(state.si_status in (0, signal.SIGSTOP), f"{steps} failed")
    return child


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    mount = c.mount()
    for how in "plain", "beside a reader", "while the mount is stopped":
        paths = {steps: mount / f"{how} {number}" for number, steps in enumerate(CASES)}
        for path in paths.values():
            path.write_text("old")
        readers = [path.open() for path in paths.values() if how == "beside a reader"]
        children = [start(steps, path) for steps, path in paths.items()]
        c.mounts[mount].send_signal(signal.SIGSTOP if "stopped" in how else signal.SIGCONT)
        for child in children:
            os.kill(child, signal.SIGKILL)
        c.mounts[mount].send_signal(signal.SIGCONT)

        def is_saved(path: Path, left: bytes) -> bool:
            done = c.attempt("cat", f"/{path.name}")
            return (done.returncode, done.stdout) == (0, left)

        for steps, path in paths.items():
            promise(
                within(30, lambda path=path, left=CASES[steps]: is_saved(path, left)), f"{how}: {steps} is not saved"
            )
        for child in children:
            os.waitpid(child, 0)
        for reader in readers:
            reader.close()

if sys.argv[1:] != ["as-user"]:
    sys.exit(subprocess.call(["unshare", "--map-root-user", "--mount", sys.executable, "-B", __file__, "as-user"]))
