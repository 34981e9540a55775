#!/usr/bin/env python3
"""Owed (semantics.md, rules 1 and 2): a killed writer's file is saved with the end of a lock only if it was changed under that.
The steps of a redirected job leave their output, whatever has killed them.
"""
import subprocess, sys
from rig import *

LOCKS = """import fcntl, os, sys
out, lock = os.open("f", os.O_WRONLY | os.O_TRUNC), os.open("lock", os.O_RDWR | os.O_CREAT)
write, take, unlock = lambda: os.write(out, b"new"), lambda: fcntl.{0}(lock, fcntl.LOCK_EX), lambda: fcntl.{0}(lock, fcntl.LOCK_UN)
{1}, os.kill(os.getpid(), 9)"""
COMMITS = """import os, sqlite3
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"new")
sqlite3.connect("db", isolation_level=None).execute("create table t (n)"), os.kill(os.getpid(), 9)"""
# A worker reports from a subshell, since a redirection of its own would close its output, and so save that.
KILLS = """import subprocess
worker = subprocess.Popen(["sh", "-c", "printf new; (echo done >&2); exec sleep 99"], stderr=subprocess.PIPE)
worker.stderr.readline(), worker.kill(), worker.wait()"""
SIBLING = """rm -f ../done; mkfifo ../done; sh -c 'sleep 0.1; printf new; (echo > ../done); exec sleep 99' &
sh -c "read _ < ../done; kill -9 $!; sleep 0.1"; wait"""
CASES = [(["-c", COMMITS], b"old")]
for call in "flock", "lockf":
    for steps, left in [("write(), take(), unlock()", b"old"), ("write(), take(), os.close(lock)", b"old"), ("take(), write(), unlock()", b"new"),
                        ("write(), take(), write(), unlock()", b"newnew"), ("take(), write(), take(), unlock()", b"new")]:
        CASES.append((["-c", LOCKS.format(call, steps)], left))
CASES = [([sys.executable, *arguments], left) for arguments, left in CASES]
for shell in "bash", "dash":
    for step, left in [("sh -c 'printf new; kill -KILL $$'", b"new"), ("sh -c 'printf new; kill -SEGV $$'", b"new"),
                       ("timeout --foreground -s KILL 99 sh -c 'printf new; kill -ALRM $PPID; exec sleep 99'", b"new"), ('"$0" -c "$1"', b"new"), (SIBLING, b"new"),
                       ('''sh -c 'printf new; kill -SEGV $$'; "$0" -c "$1"''', b"newnew")]:
        CASES.append(([shell, "-c", f"ulimit -c 0; ({step}; true) > f", sys.executable, KILLS], left))

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount = c.mount()
    for command, left in CASES:
        (mount / "f").write_text("old")
        subprocess.run(command, cwd=mount, stderr=subprocess.DEVNULL)
        promise((found := c.run("cat", "/f")) == left, f"{command[:3]} left {found}, and not {left}")
