#!/usr/bin/env python3
"""Owed: a program that has not printed yet leaves the old version of its output in place, also if it was started in a sandbox. Run as root.

Instead, on kernels that keep a process's links locked while `exec` closes descriptors, that `exec` saved an empty file.
"""
import ctypes
from rig import *

CLONE_NEWNS, MS_BIND, MS_REC, MS_PRIVATE = 0x2_0000, 0x1000, 0x4000, 0x4_0000
LIBC = ctypes.CDLL(None)


def unshare():
    assert LIBC.unshare(CLONE_NEWNS) == 0 and LIBC.mount(None, b"/", None, MS_REC | MS_PRIVATE, None) == 0


def change_root():
    assert LIBC.mount(b"/", bytes(c.root / "jail"), None, MS_BIND | MS_REC, None) == 0
    os.chroot(c.root / "jail")


def run(path, before, after):
    before()
    os.dup2(os.open(path, os.O_WRONLY | os.O_TRUNC), 1)
    after()
    os.execvp("sh", ["sh", "-c", "kill -STOP $$"])


given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount, _ = c.mount(), (c.root / "jail").mkdir()
    for name, steps in {"namespace": (lambda: None, unshare), "chroot": (unshare, change_root)}.items():
        (mount / name).write_text("old")
        if (child := os.fork()) == 0:
            try:
                run(mount / name, *steps)
            finally:
                os._exit(3)
        given(os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1]), f"{name}: the program did not run")
        found = c.run("cat", f"/{name}")
        os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
        promise(found == b"old", f"{name}: the old version is gone")
