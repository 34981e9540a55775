#!/usr/bin/env python3
"""Owed (P1): a direct descriptor of an io_uring whose close has returned 0 is saved, whatever the ring's table holds at the kill.

Instead the file was given up if the mount took another open file for it, since a table shows only paths.
"""
import ctypes, struct
from rig import *
from ring import killed_after, left_of, libc

FILES_UPDATE = 6
# With these, only the ring's end frees what a dead process has left under way.
SINGLE_ISSUER_AND_DEFER_TASKRUN = 3 << 12

def close_with_a_request_under_way(files):
    # This waits for a pipe that stays empty. The pause lets it begin: if it has not, the close is an ordinary one.
    files.call(files.SPLICE, 0, 3, 2**64 - 1, 1, flags=files.FIXED_FILE, slot=os.pipe()[0], waits=False)
    time.sleep(0.1)
    files.close()

def register(files, descriptor):
    numbers = (ctypes.c_int * 1)(descriptor)
    given(libc.syscall(427, files.fd, FILES_UPDATE, struct.pack("IIQ", 0, 0, ctypes.addressof(numbers)), 1) == 1, "the update failed")

def registers_a_later_open(files, path):
    files.open(path), files.write(b"new"), close_with_a_request_under_way(files)
    register(files, os.open(path, os.O_RDONLY))

def registers_an_earlier_open(files, path):
    earlier = os.open(path, os.O_RDONLY)
    files.open(path), files.write(b"new"), close_with_a_request_under_way(files)
    register(files, earlier)

def writes_beside_a_local_namesake(files, path):
    files.open(path), files.write(b"new"), files.open(c.root / path.name, os.O_WRONLY | os.O_CREAT, 1)
    close_with_a_request_under_way(files)

CASES = {registers_a_later_open: b"new", registers_an_earlier_open: b"new", writes_beside_a_local_namesake: b"new"}

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, lost = c.mount(), []
    for work, left in CASES.items():
        for flags in 0, SINGLE_ISSUER_AND_DEFER_TASKRUN:
            (path := mount / f"{work.__name__} {flags}").write_text("old")
            killed_after(lambda files: work(files, path), flags)
            if left_of(c, mount, path.name) != left:
                lost.append(path.name)
    promise(not lost, f"closed files were lost: {lost}")
