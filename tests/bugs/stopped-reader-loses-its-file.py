#!/usr/bin/env python3
"""Owed (M7, P3): a reader keeps the version that it opened, whatever becomes of the name.

Instead: if its mount is stopped right after the open, and for longer than the retention period, the removed version is purged, and `read` gives EIO.
"""
import os, signal, subprocess
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8, "--retention", "2s") as c:
    data, mount = os.urandom(20_000_000), c.mount()
    c.run("put", "-", "/f", data=data)
    used = lambda: c.json("df")[0]["used_bytes"]
    given(within(30, lambda: used() > len(data)), "the file takes no room")
    reader = subprocess.Popen(["sh", "-c", 'exec 3< "$0"; echo; read _; exec cat <&3', mount / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    reader.stdout.readline()
    c.mounts[mount].send_signal(signal.SIGSTOP)
    c.run("rm", "/f")
    within(90, lambda: used() < 5_000_000)
    c.mounts[mount].send_signal(signal.SIGCONT)
    promise(reader.communicate(b"\n")[0] == data, "the open file was purged")
