"""semantics.md "mmap": "If a mapping has outlived its descriptor, munmap and exit do not wait for the save. Later calls
on the same mount do." Also M18.

A program maps a file, closes the descriptor, stores, unmaps and exits. Its parent then publishes the directory by a
rename. That does not wait, so another mount finds the published directory with the file's old bytes.

CONTROL=1: the program keeps its descriptor.
"""

import os
import subprocess
import sys

from rig import Cluster, promise

SIZE = 12 << 20
JOB = f"""
import ctypes, os, sys
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
file = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | os.O_TRUNC)
os.ftruncate(file, {SIZE})
pages = libc.mmap(None, ctypes.c_size_t({SIZE}), 3, 1, file, ctypes.c_long(0))
if not os.environ.get("CONTROL"):
    os.close(file)
ctypes.memset(pages, 7, {SIZE})
libc.munmap(ctypes.c_void_p(pages), ctypes.c_size_t({SIZE}))
os._exit(0)
"""

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    here, there, stale = c.mount(), c.mount(), 0
    for number in range(5):
        (here / "tmp").mkdir()
        subprocess.run([sys.executable, "-c", JOB, here / "tmp/data"], check=True)
        os.rename(here / "tmp", here / f"done{number}")
        with open(there / f"done{number}/data", "rb") as file:
            stale += file.read(1) != b"\7"
    promise(not stale, f"{stale} of 5 directories were published with zeros in place of what the job had stored")
