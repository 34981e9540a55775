"""Owed (M2, M18): the end of a mapping saves its file, unless a signal has ended it.

Instead, the half of a killed process that had closed its descriptor was saved, if its pages had been written back
before, or if it had inherited the mapping from a parent that had exited.
"""

import subprocess
import sys

from rig import Cluster, given, promise, within

WRITER = """
import ctypes, os, signal, sys, time
name, how, end = sys.argv[1], *sys.argv[1].split("-")
libc, fd = ctypes.CDLL(None), os.open(name, os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
pages = (ctypes.c_char * 3).from_address(libc.mmap(None, ctypes.c_size_t(3), 3, 1, fd, ctypes.c_long(0)))
os.close(fd)
assert pages[:] == b"old"
if how == "heir":
    parent = os.getpid()
    os.fork() and os._exit(0)
    while os.getppid() == parent:
        time.sleep(0.01)
pages[:] = b"new"
if how == "clean":
    # The end of a child's mapping has the kernel write the pages back.
    os.waitpid(os.fork() or os._exit(0), 0)
print("stored", flush=True)
if end != "exit":
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    os.kill(os.getpid(), getattr(signal, end))
os._exit(0)
"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount()

    def outcome(name: str) -> str | None:
        if c.run("cat", f"/{name}") == b"new":
            return "saved"
        log = mount.with_suffix(".log").read_text().splitlines()
        return "unfinished" if any("unfinished version" in it and f'/{name}"' in it for it in log) else None

    for how in "dirty", "clean", "heir":
        for end, owed in ("exit", "saved"), ("SIGPIPE", "saved"), ("SIGKILL", "unfinished"):
            (mount / (name := f"{how}-{end}")).write_text("old")
            done = subprocess.run([sys.executable, "-ISc", WRITER, name], cwd=mount, capture_output=True)
            given(done.stdout == b"stored\n", f"{name}: {done.stderr}")
            promise(within(30, lambda name=name: outcome(name)) and outcome(name) == owed, f"{name}: {outcome(name)}")
