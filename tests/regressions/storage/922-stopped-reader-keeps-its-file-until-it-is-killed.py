#!/usr/bin/env python3
"""Owed (M7, H5): a reader keeps the version that it opened while its client is stopped, and a client that is killed keeps no room.

Instead: only the client renewed its pins, so one that was stopped for a retention period lost its files, however long it had had them open.
"""
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8, "--retention", "4s") as c:
    data, mount = os.urandom(20_000_000), c.mount()
    used = lambda: c.json("df")[0]["used_bytes"]
    c.run("put", "-", "/f", data=data), c.run("put", "-", "/printed", data=data), c.run("put", "-", "/closed", data=data)
    reader = subprocess.Popen(["sh", "-c", 'exec 3< "$0"; echo; read _; exec cat <&3', mount / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    cat = subprocess.Popen([BINARY, "cat", "/printed"], env=c.env(), stdout=subprocess.PIPE)
    try:
        reader.stdout.readline(), cat.stdout.read(1)
        # Each byte is stored three times. A client has a retention period to say what it has open, as it always had.
        given(within(60, lambda: used() > 170_000_000), "`df` does not show the files")
        c.run("rm", "/closed")
        given(within(120, lambda: used() < 150_000_000), "a file that nobody has open was not purged")
        c.mounts[mount].send_signal(signal.SIGSTOP), cat.send_signal(signal.SIGSTOP)
        c.run("rm", "/f", "/printed")
        promise(not within(22, lambda: used() < 90_000_000), "an open file was purged")
    finally:
        cat.kill(), c.mounts[mount].send_signal(signal.SIGCONT)
    promise(reader.communicate(b"\n")[0] == data, "the open file gave other bytes")
    promise(within(120, lambda: used() == 0), "the room did not come back")
