#!/usr/bin/env python3
"""Owed (semantics.md, "Locks"): ending an exclusive lock first saves what was written under it.

Instead, once one save through a descriptor had failed, each later unlock gave that old error and saved nothing.
"""
import fcntl
from rig import *

def fails(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        return error

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, storage = c.mount("east", "--spool", c.root, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    locks, fds = {"flock": fcntl.flock, "lockf": fcntl.lockf}, {}
    for name in locks:
        (mount / name).write_text("old")
        fds[name] = os.open(mount / name, os.O_RDWR)
    c.kill(*storage)
    for name, lock in locks.items():
        lock(fds[name], fcntl.LOCK_EX), os.pwrite(fds[name], b"1" * 3000, 0)
        given(fails(lock, fds[name], fcntl.LOCK_UN), "a save succeeded without storage")
    c.start(*storage)
    given(within(90, lambda: not fails((mount / "probe").write_bytes, b"1" * 3000)), "the outage did not end")
    for name, lock in locks.items():
        def update():
            lock(fds[name], fcntl.LOCK_EX), os.pwrite(fds[name], b"2" * 3000, 0), lock(fds[name], fcntl.LOCK_UN)
        promise(within(30, lambda: not fails(update)), f"each {name} still fails after the outage")
        promise(c.run("cat", f"/{name}") == b"2" * 3000, f"the end of a {name} saved nothing")
