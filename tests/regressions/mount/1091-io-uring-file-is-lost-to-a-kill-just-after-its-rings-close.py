#!/usr/bin/env python3
"""Owed (semantics.md, rule 3): a writer that has closed its whole io_uring, with a direct descriptor still in it, keeps its file though it is killed next.

Instead the file was given up if the kill came before the mount had seen the ring go. The mount is stopped here so that it does.
"""
from rig import *
from ring import killed_after, left_of

def work(files):
    files.open(mount / "f"), files.write(b"new")
    os.kill(c.mounts[mount].pid, signal.SIGSTOP)
    files.ring.close(), files.sqes.close(), os.close(files.fd)

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    ((mount := c.mount()) / "f").write_text("old")
    killed_after(work)
    c.mounts[mount].send_signal(signal.SIGCONT)
    promise(left_of(c, mount, "f") == b"new", "the file of a closed ring was given up")
