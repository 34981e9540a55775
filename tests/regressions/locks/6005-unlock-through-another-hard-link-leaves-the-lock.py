"""Owed (V2, D2): the names of a file have one lock. An `fcntl` lock belongs to its process and its file, whichever descriptor is used.

A process locks a file through one name, and unlocks it through another. The call succeeds, and others are still shut out.

CONTROL=1 opens the same name twice.
"""

import fcntl
import os
import subprocess
import sys

from rig import Cluster, given, promise, within

TRY = "import fcntl, sys; fcntl.lockf(open(sys.argv[1]), fcntl.LOCK_SH | fcntl.LOCK_NB)"


def is_free():
    return subprocess.run([sys.executable, "-c", TRY, first], capture_output=True).returncode == 0


with Cluster("--regions", 1, "--storage-nodes", 4) as c:
    mount = c.mount()
    first, second = mount / "first", mount / "second"
    first.write_bytes(b"some bytes")
    with first.open("r+b") as one:
        os.link(first, second)
        with (first if os.environ.get("CONTROL") else second).open("rb") as other:
            fcntl.lockf(one, fcntl.LOCK_EX)
            given(not is_free(), "the lock does not hold")
            fcntl.lockf(other, fcntl.LOCK_UN)
            promise(within(5, is_free), "the file is still locked after its holder has unlocked it")
    print("the promise holds")
