"""Owed (P1, M2): a killed writer saves nothing and a close that fails saves nothing, whatever the mount lacks.

Instead, a close that the mount could not tell from a death was refused, and the release then saved the file all the same.
With a limit of 3 the mount has no descriptor left, but can still look from a table of its own. With 0 it can open nothing.
"""

import resource
import subprocess
import sys

from rig import Cluster, given, promise, within

WRITER = """
import ctypes, fcntl, os, sys
name, how, end = sys.argv[1], *sys.argv[1].split("-")[:2]
def pause():
    print("ready", flush=True), input()
if how == "locked":
    lock = os.open(name + ".lock", os.O_RDWR | os.O_CREAT)
    fcntl.lockf(lock, fcntl.LOCK_EX)
fd = os.open(name, os.O_RDWR | (0 if how == "mapped" else os.O_TRUNC))
if how == "mapped":
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    pages = (ctypes.c_char * 3).from_address(libc.mmap(None, ctypes.c_size_t(3), 3, 1, fd, ctypes.c_long(0)))
    os.close(fd)
    pages[:] = b"new"
    # The end of a child's mapping has the kernel write the pages back.
    os.waitpid(os.fork() or os._exit(0), 0)
elif how != "copied":
    os.write(fd, b"new")
pause()
try:
    if how == "copied":
        os.close(os.dup(fd))
    elif end == "close":
        os.close(fd)
except ProcessLookupError:
    print("refused", flush=True)
os.kill(os.getpid(), 9) if end == "kill" else os._exit(0)
"""
CASES = ["written-kill", "written-close", "written-exit", "locked-kill", "copied-kill", "mapped-kill", "mapped-exit"]

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    mount = c.mount()
    pid, wrong = c.mounts[mount].pid, []
    usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)

    def has_ended(name: str) -> bool:
        log = mount.with_suffix(".log").read_text().splitlines()
        return c.run("cat", f"/{name}") != b"old" or any("not saved" in it and f'/{name}"' in it for it in log)

    for limit in 3, 0:
        for case in CASES:
            c.run("put", "-", f"/{(name := f'{case}-{limit}')}", data=b"old")
            command = [sys.executable, "-ISc", WRITER, name]
            writer = subprocess.Popen(command, cwd=mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            given(writer.stdout.readline() == b"ready\n", f"{name} did not begin")
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, usual[1]))
            said, _ = writer.communicate(b"\n")
            promise(within(30, lambda name=name: has_ended(name)), f"{name} was neither saved nor given up")
            resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
            owed = [b"old"] if said or case.endswith("kill") else [b"new"]
            # An exit that cannot be told from a death leaves an unfinished version.
            owed += [b"old"] if not limit and case.endswith("exit") else []
            if (found := c.run("cat", f"/{name}")) not in owed or (limit and said):
                wrong.append(f"{name} left {found} and said {said}")
    promise(not wrong, "; ".join(wrong))
