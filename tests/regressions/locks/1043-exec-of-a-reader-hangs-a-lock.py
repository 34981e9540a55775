#!/usr/bin/env python3
"""Owed: a reader that holds a lock can run another program while a second lock is granted. Run as root.

Instead the grant borrowed the reader's descriptors, which waits for its `exec`. That waited for its unlock, and the unlock for the grant.
"""
from rig import *

# It has many descriptors, and runs a program just as the second lock is asked for.
READER = """import fcntl, os, sys
fd = os.open(sys.argv[1], os.O_RDONLY)
copies = [os.dup(fd) for _ in range(900)]
fcntl.lockf(fd, fcntl.LOCK_SH), print(flush=True)
input()
os.execvp("true", ["true"])"""
# It is refused if the reader outlasts the grant's timeout, and then opens the file again.
LOCKER = """import fcntl, sys
file = open(sys.argv[1]); print(flush=True); input(); print(flush=True)
try:
    fcntl.flock(file, fcntl.LOCK_SH)
except OSError:
    file = open(sys.argv[1]); fcntl.flock(file, fcntl.LOCK_SH)
assert file.read() == 'new'"""

given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 2) as c:
    a, b = c.mount(), c.mount()
    (b / "file").write_text("old")
    start = lambda program: subprocess.Popen([sys.executable, "-c", program, a / "file"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    jobs = reader, locker = start(READER), start(LOCKER)
    try:
        given(all(it.stdout.readline() for it in jobs), "the file was not opened")
        (b / "file").write_text("new")
        locker.stdin.write(b"\n"), locker.stdin.flush(), locker.stdout.readline()
        time.sleep(0.05), reader.stdin.write(b"\n"), reader.stdin.flush()
        promise(within(60, lambda: locker.poll() is not None), "the lock has hung for 60 s")
        given(within(120, lambda: reader.poll() is not None), "the reader ran no program")
        given([it.returncode for it in jobs] == [0, 0], "a job failed")
    finally:
        reader.kill()
