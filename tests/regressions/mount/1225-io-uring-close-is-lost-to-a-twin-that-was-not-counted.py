#!/usr/bin/env python3
"""Owed (P1): a direct descriptor of an io_uring whose close has returned 0 is saved, whichever open of its path then takes its slot.

Instead the file was given up if that open was another process's, filled a second slot too, or was of a draft or directory that had been removed.
"""
import ctypes, struct
from rig import *
from ring import killed_after, left_of, libc

FILES_UPDATE = 6
# With these, only the ring's end frees what a dead process has left under way.
SINGLE_ISSUER_AND_DEFER_TASKRUN = 3 << 12

def close_and_refill(files, path, *twins):
    files.open(path), files.write(b"new")
    # This waits for a pipe that stays empty. The pause lets it begin: if it has not, the close is an ordinary one.
    files.call(files.SPLICE, 0, 3, 2**64 - 1, 1, flags=files.FIXED_FILE, slot=os.pipe()[0], waits=False)
    time.sleep(0.1)
    files.close()
    numbers = (ctypes.c_int * len(twins))(*twins)
    update = struct.pack("IIQ", 0, 0, ctypes.addressof(numbers))
    given(libc.syscall(427, files.fd, FILES_UPDATE, update, len(twins)) == len(twins), "the update failed")

def inherited(files, path):
    close_and_refill(files, path, parents)

def in_two_slots(files, path):
    close_and_refill(files, path, *[os.open(path, os.O_RDONLY)] * 2)

def removed(files, path):
    os.write(twin := os.open(path, os.O_WRONLY), b"gone")
    path.unlink(), path.write_text("old")
    close_and_refill(files, path, twin)

def directory(files, path):
    path.unlink(), path.mkdir()
    twin = os.open(path, os.O_RDONLY)
    path.rmdir(), path.write_text("old")
    close_and_refill(files, path, twin)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, cases = c.mount(), (inherited, in_two_slots, removed, directory)
    for work in cases:
        (mount / work.__name__).write_text("old")
    parents = os.open(mount / "inherited", os.O_RDONLY)
    for work in cases:
        killed_after(lambda files: work(files, mount / work.__name__), SINGLE_ISSUER_AND_DEFER_TASKRUN)
    lost = [work.__name__ for work in cases if left_of(c, mount, work.__name__) != b"new"]
    promise(not lost, f"closed files were lost: {lost}")
