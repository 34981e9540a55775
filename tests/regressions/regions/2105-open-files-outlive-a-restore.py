"""Owed (L3, M10): a grant shows the newest version, or is refused. That holds for a mount that outlives a restore from a backup too.

Three descriptors have read appends that the restore gives up. A fourth is on a file that did not change in the lost time.
"""

import contextlib
import fcntl
import os
import time

from rig import Cluster, given, promise, within

KEPT = {"shorter": b"k\n", "equal": b"kept\n", "longer": b"kept too\n", "untouched": b"more\n"}
VOTERS = [f"east-meta-{n}" for n in (1, 2, 3)]


def append(path, line):
    with open(path, "ab") as file:
        file.write(line)


with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    for name in KEPT:
        c.run("put", "-", f"/{name}", data=b"head\n")
    c.kill(*VOTERS)
    for name in VOTERS:
        c.back_up(name)
    c.start(*VOTERS)
    old = c.mount()
    time.sleep(30)
    for name in KEPT.keys() - {"untouched"}:
        append(old / name, b"lost\n")
    readers = {name: os.open(old / name, os.O_RDONLY) for name in KEPT}
    given(all(os.pread(it, 100, 0).startswith(b"head\n") for it in readers.values()), "the files cannot be read")
    c.kill(*VOTERS)
    for name in VOTERS:
        c.restore(name)
    c.start(*VOTERS)
    given(within(60, lambda: c.attempt("admin", "vouch", "--accept-loss", *VOTERS).returncode == 0), "cannot vouch")
    new = c.mount()
    for name, line in KEPT.items():
        append(new / name, line)
    shown = {}
    for name, reader in readers.items():
        with contextlib.suppress(OSError):
            fcntl.flock(reader, fcntl.LOCK_SH)
            shown[name] = os.pread(reader, 100, 0)
        os.close(reader)
    is_right = "untouched" in shown and all(it == b"head\n" + KEPT[name] for name, it in shown.items())
    promise(is_right, f"under their locks the files show {shown}")
