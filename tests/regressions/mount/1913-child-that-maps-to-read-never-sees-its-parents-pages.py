"""M19, and semantics.md "mmap": "A descendant that opens the file by name shares them for as long as the first process
has it open or mapped."

A parent makes a `numpy.memmap` and starts a child, which maps the file by name with mode "r". The parent then fills the
array, flushes it and tells the child. The child reads zeros, for good, because it opened before the parent's first touch.

CONTROL=1: the parent reads one byte of the array before it starts the child.
"""

import os
import subprocess
import sys

import numpy as np
from rig import Cluster, given, promise

CHILD = """
import numpy, sys, time
array = numpy.memmap(sys.argv[1], mode="r")
print("mapped", flush=True)
input()
time.sleep(2)
print(set(array.tobytes()))
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    path = c.mount() / "array"
    array = np.memmap(path, dtype="u1", mode="w+", shape=(1 << 20,))
    if os.environ.get("CONTROL"):
        int(array[0])
    child = subprocess.Popen(
        [sys.executable, "-c", CHILD, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    given(child.stdout.readline() == "mapped\n", "the child could not map the file")
    array[:] = 5
    array.flush()
    seen = child.communicate("go\n")[0].strip()
    given(child.returncode == 0, "the child failed")
    promise(seen == "{5}", f"the parent has stored 5 everywhere and flushed, and its child's mapping shows {seen}")
