#!/usr/bin/env python3
"""Owed (P1, M2): the close of an io_uring's direct descriptor saves its file and a death does not, however late the mount hears of them.

Many writers end at once, some while the mount is stopped, so that it finds them dead whether they had closed or not.
"""
import os, struct
from rig import *
from ring import Ring, libc

OPENAT, CLOSE, WRITE, FIXED_FILE, REGISTER_FILES = 18, 19, 23, 1, 2

def write(path, how):
    ring = Ring()
    given(libc.syscall(427, ring.fd, REGISTER_FILES, struct.pack("i", -1), 1) == 0, "no table of direct descriptors")
    given(ring.call(OPENAT, -100, 0, bytes(path), 0o644, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, slot=1) == 0, "the open failed")
    given(ring.call(WRITE, 0, 0, b"new", 3, flags=FIXED_FILE) == 3, "the write failed")
    os.kill(os.getpid(), signal.SIGSTOP)
    "closes" in how and ring.call(CLOSE, slot=1)
    if "drops-ring" in how:
        ring.ring.close(), ring.sqes.close(), os.close(ring.fd)
        within(60, lambda: c.attempt("cat", f"/{path.name}").stdout == b"new")
    os.kill(os.getpid(), 9) if "dies" in how else os._exit(0)

CASES = {"replaces closes dies": b"new", "creates closes dies": b"new", "replaces exits": b"new", "replaces drops-ring dies": b"new",
         "replaces dies": b"old", "creates dies": None}

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    for is_stopped in False, True:
        files, children = {f"{how} {is_stopped} {n}": left for n in range(8) for how, left in CASES.items()}, []
        for name in files:
            "replaces" in name and (mount / name).write_text("old")
        for name in files:
            if (child := os.fork()) == 0:
                try:
                    write(mount / name, name)
                finally:
                    os._exit(3)
            children.append(child)
        given(all([os.WIFSTOPPED(os.waitpid(it, os.WUNTRACED)[1]) for it in children]), "a writer failed")
        is_stopped and c.mounts[mount].send_signal(signal.SIGSTOP)
        for child in children:
            os.kill(child, signal.SIGCONT)
        ends = [os.waitpid(child, 0)[1] for child, name in zip(children, files) if "drops-ring" not in name]
        c.mounts[mount].send_signal(signal.SIGCONT)
        ends += [os.waitpid(child, 0)[1] for child, name in zip(children, files) if "drops-ring" in name]
        given(set(ends) == {0, 9}, "a writer failed")
        for name, left in files.items():
            read = lambda: done.stdout if (done := c.attempt("cat", f"/{name}")).returncode == 0 else None
            is_dropped = lambda: any("not saved" in line and f'/{name}"' in line for line in open(f"{mount}.log"))
            promise(within(30, lambda: is_dropped() or read() not in (b"old", None)), f"one that {name} was neither saved nor given up")
            promise((found := read()) == left, f"one that {name} left {found}")
