#!/usr/bin/env python3
"""Owed: a reader that holds a lock can run another program while a second lock is granted. Run as root.

Instead the grant borrowed the reader's descriptors, which waits for its `exec`. That waited for its unlock, and the unlock for the grant.
"""
from rig import *

# It has many descriptors, and runs a program as soon as the mount has borrowed the first.
READER = """import fcntl, os, sys
fd = os.open(sys.argv[1], os.O_RDONLY)
copies = [os.dup(fd) for _ in range(900)]
fcntl.lockf(fd, fcntl.LOCK_SH), print(flush=True)
while not fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_DIRECT: pass
os.execvp("true", ["true"])"""
LOCKER = """import fcntl, sys
file = open(sys.argv[1]); print(flush=True); input(); fcntl.flock(file, fcntl.LOCK_SH)"""

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    a, b = c.mount(), c.mount()
    (b / "file").write_text("old")
    start = lambda program: subprocess.Popen([sys.executable, "-c", program, a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    jobs = reader, locker = start(READER), start(LOCKER)
    try:
        given(all(it.stdout.readline() for it in jobs), "the file was not opened")
        (b / "file").write_text("new")
        locker.stdin.write(b"\n"), locker.stdin.flush()
        promise(within(60, lambda: locker.poll() is not None), "the lock has hung for 60 s")
        given(within(120, lambda: reader.poll() is not None), "the reader ran no program")
        given([it.returncode for it in jobs] == [0, 0], "a job failed")
    finally:
        reader.kill()
