"""M18, L3, M19: an unlock and a rename save what was written to a shared mapping, and no stranger maps the file meanwhile.

A parent makes a `numpy.memmap`. A worker opens it by name, fills it and ends. The parent then changes the array under a
lock file, unlocks, and renames the file. Both calls return 0 and save nothing: the next holder of the lock, on another
mount, reads the worker's bytes. The file has no claim either. So that holder maps and changes it, and the parent's
changes are never saved.

CONTROL=1: the parent fills the array itself.
"""

import fcntl
import os
import subprocess
import sys
import time

import numpy as np
from rig import Cluster, promise

FILL = "import numpy, sys; array = numpy.memmap(sys.argv[1], mode='r+'); array[:] = 1; array.flush()"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    here, there = c.mount(), c.mount()
    (here / "lock").touch()
    array = np.memmap(here / "tmp", dtype="u1", mode="w+", shape=(1 << 20,))
    if os.environ.get("CONTROL"):
        array[:] = 1
        array.flush()
    else:
        subprocess.run([sys.executable, "-c", FILL, here / "tmp"], check=True)
    time.sleep(1)
    wrong = []

    with open(here / "lock") as ours, open(there / "lock") as theirs:
        fcntl.flock(ours, fcntl.LOCK_EX)
        array[:] = 2
        fcntl.flock(ours, fcntl.LOCK_UN)
        fcntl.flock(theirs, fcntl.LOCK_EX)
        if (found := set((there / "tmp").read_bytes())) != {2}:
            wrong.append(f"the lock's next holder reads {found}, not 2")

    array[:] = 3
    os.rename(here / "tmp", here / "final")
    if (found := set((there / "final").read_bytes())) != {3}:
        wrong.append(f"the rename has published {found}, not 3")

    try:
        other = np.memmap(there / "final", mode="r+")
    except OSError:
        pass
    else:
        other[0] = 9
        other.flush()
        del other, array
        time.sleep(1)
        wrong.append(f"another mount has mapped the file too, and it ends up with {set(c.run('cat', '/final'))}")
    promise(not wrong, "; ".join(wrong))
