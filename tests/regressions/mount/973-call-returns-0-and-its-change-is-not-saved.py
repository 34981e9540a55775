#!/usr/bin/env python3
"""Owed (P1): what `fsync`, a synchronous write or `ftruncate` and `close` have confirmed is saved.

Instead these returned 0 too early, or for a change that was never saved.
"""
import resource
from rig import *

def succeeds(*calls):
    with contextlib.suppress(OSError):
        [call() for call in calls]
        return True

def append(path, data):
    with open(path, "ab") as file:
        file.write(data)

def truncation_to_the_size_that_it_saw(here, there):
    here.write_bytes(b"")
    fd = os.open(here, os.O_WRONLY | os.O_APPEND)
    append(there, b"line")
    return not succeeds(lambda: os.ftruncate(fd, 0), lambda: os.close(fd)) or there.read_bytes() == b""

def fsync_of_a_reader_after_a_conflict(here, there):
    reader, writer = os.open(here, os.O_RDONLY), os.open(here, os.O_WRONLY)
    os.write(writer, b"new"), there.write_bytes(b"other")
    return not succeeds(lambda: os.fsync(writer)) and not succeeds(lambda: os.fsync(reader))

def fsync_of_an_earlier_open(here, there):
    earlier, _ = os.open(here, os.O_RDWR), there.write_bytes(b"other")
    os.write(os.open(here, os.O_RDWR), b"O"), os.fsync(earlier)
    return there.read_bytes() == b"Other"

def fsync_of_anothers_log(here, there):
    job = subprocess.Popen([sys.executable, "-c", f"import os; os.write(os.open('{here}', os.O_WRONLY | os.O_APPEND), b'1'), os.write(1, b'1'), os.read(0, 1)"],
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.read(1), os.fsync(os.open(here, os.O_RDONLY))
    found, _ = there.read_bytes(), job.communicate()
    return found == b"old1"

def synchronous_append_that_is_cut_short(here, there):
    fd, limits = os.open(here, os.O_WRONLY | os.O_APPEND | os.O_SYNC), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, limits[1]))
    written = os.write(fd, bytes(200_000))
    resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    return there.read_bytes() == b"old" + bytes(written)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    a, b, wrong = c.mount("east", "--spool", c.root), c.mount(), []
    for way in truncation_to_the_size_that_it_saw, fsync_of_a_reader_after_a_conflict, fsync_of_an_earlier_open, fsync_of_anothers_log, synchronous_append_that_is_cut_short:
        (a / way.__name__).write_bytes(b"old")
        wrong += [] if way(a / way.__name__, b / way.__name__) else [way.__name__]
    promise(not wrong, f"these were confirmed, and not saved: {wrong}")
