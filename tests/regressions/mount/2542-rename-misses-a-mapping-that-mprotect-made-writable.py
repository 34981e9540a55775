"""Owed (M18: a rename saves what was written to a shared mapping; M19: no stranger can open the file to map it meanwhile).

Instead, if a page is read while the mapping is read-only, and `mprotect` then lets it write, the mount never learns of the mapping. It takes no claim, and a rename
publishes the old bytes. In the control the `mprotect` comes before the first touch.
"""

import ctypes
import mmap
import os

from rig import Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype, libc.mmap.argtypes = (
    ctypes.c_void_p,
    [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long],
)

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    m, other = c.mount(), c.mount()
    c.run("put", "-", "/tmp", data=b"old".ljust(4096))
    page = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, os.open(m / "tmp", os.O_RDWR), 0)
    given(page != ctypes.c_void_p(-1).value, "this kernel has no shared mappings on a mount")
    if not CONTROL:
        ctypes.string_at(page, 3)
    given(libc.mprotect(ctypes.c_void_p(page), 4096, mmap.PROT_READ | mmap.PROT_WRITE) == 0, "mprotect failed")
    ctypes.memmove(page, b"new", 3)
    os.rename(m / "tmp", m / "final")
    published = (other / "final").read_bytes()[:3]
    libc.munmap(ctypes.c_void_p(page), 4096)
    promise(published == b"new", f"the rename returned 0, and another mount reads {published}")
