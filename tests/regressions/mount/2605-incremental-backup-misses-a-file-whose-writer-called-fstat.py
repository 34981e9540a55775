"""Owed (D2): `make`, `find -newer` and incremental backups rely on this: a file that appears after I have looked is newer than my look.

Instead a new file whose writer has called `fstat` is dated by its last write, however much later it is saved, and nobody else can see it until
then. A backup that runs in between misses it, and so does every later one. On a local disk the first run finds it.

CONTROL=1: the writer does not call `fstat`.
"""

import os
import subprocess
import sys
import time

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
WRITER = f"""
import os, sys
with open(sys.argv[1], "w") as file:
    print("result", file=file, flush=True)
    {CONTROL} or os.fstat(file.fileno())
    print(flush=True), input()
"""


def backed_up(here, there):
    find = lambda *test: (
        subprocess.run(["find", "data", "-type", "f", *test], cwd=there, capture_output=True, check=True).stdout
    )
    (here / "data").mkdir()
    writer = subprocess.Popen(
        [sys.executable, "-c", WRITER, here / "data/result"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    writer.stdout.readline(), time.sleep(2)
    (there / "stamp").touch()
    first = find()
    time.sleep(2), writer.communicate(b"\n")
    given(writer.returncode == 0, "the writer failed")
    return b"result" in first + find("-newer", "stamp")


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    given(backed_up(c.root, c.root), "it fails on a local disk too")
    promise(
        backed_up(c.mount(), c.mount()), "a saved file is in neither the full backup nor the incremental one after it"
    )
    print("held")
