#!/usr/bin/env python3
"""Owed (P1): a direct descriptor of an io_uring whose close has returned 0 is saved, though its writer is killed next.

Instead the file was given up if a request still referred to it, since the kernel then releases it after the death.
"""
from rig import *
from ring import killed_after, left_of

def write_and_close(files, path, how):
    "reads the old version" in how and files.open(path, os.O_RDONLY, 1)
    files.open(path), files.write(b"new")
    # This waits for a pipe that stays empty. The pause lets it begin: if it has not, the close is an ordinary one.
    files.call(files.SPLICE, 0, 3, 2**64 - 1, 1, flags=files.FIXED_FILE, slot=os.pipe()[0], waits=False)
    time.sleep(0.1)
    files.close()
    "opens it again" in how and files.open(path, os.O_RDONLY)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    names = [f"{how} {n}" for how in ("closes", "reads the old version", "opens it again") for n in range(3)]
    for name in names:
        (mount / name).write_text("old")
        killed_after(lambda files: write_and_close(files, mount / name, name))
    lost = [name for name in names if left_of(c, mount, name) != b"new"]
    promise(not lost, f"closed files were lost: {lost}")
