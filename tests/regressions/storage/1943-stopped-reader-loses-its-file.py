#!/usr/bin/env python3
"""Owed (M7, H8): a reader keeps its open file, also while its mount is stopped.

Instead: a mount that is stopped right after an open, for longer than the retention period, loses a removed file, and `read` gives EIO.
"""
import os, signal, subprocess
from rig import *

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8, "--retention", "2s") as c:
    data, mount = os.urandom(20_000_000), c.mount()
    c.run("put", "-", "/f", data=data)
    used = lambda: c.json("df")[0]["used_bytes"]
    given(within(30, lambda: used() > len(data)), "the file takes no room")
    reader = subprocess.Popen(["sh", "-c", 'exec 3< "$0"; echo; read _; exec cat <&3', mount / "f"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    reader.stdout.readline()
    c.mounts[mount].send_signal(signal.SIGSTOP)
    c.run("rm", "/f")
    is_purged = within(90, lambda: used() < 5_000_000)
    c.mounts[mount].send_signal(signal.SIGCONT)
    read, error = reader.communicate(b"\n")
    # On a slow machine the mount names the file to a node before it is stopped, and keeps it.
    has_failed = is_purged and b"Input/output error" in error and data.startswith(read)
    given(has_failed if reader.returncode else read == data, f"cat read {len(read)} bytes, and said {error}")
    given(has_failed or not is_purged, "a purged file was read")
    promise(not has_failed, "the open file was purged")
