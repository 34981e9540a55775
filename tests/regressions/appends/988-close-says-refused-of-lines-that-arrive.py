#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): appends whose close gave EROFS are never saved, and those of a shell that was not told are.

Instead refused lines arrived if their writer had opened the log twice, or had closed a copy by `dup2`. And dash lost its lines at `exec > other`.
"""
import errno
from rig import *

WRITER = """import os, sys
def log(): return os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
fd = log()
exec(sys.argv[2])
try:
    os.close(fd)
except OSError as error:
    os._exit(error.errno)"""
WRITE = "os.write(fd, b'1' * 3000)"
WAYS = {
    "twice": f"os.dup(fd), log(), {WRITE}",
    "dup2": f"{WRITE}, os.dup2(0, os.dup(fd))",
    "child": f"log(), os.fork() or (os.read(0, 1), os._exit(0)), {WRITE}",
}

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, storage = c.mount("east", "--spool", c.root, "--timeout", "6s"), [it["name"] for it in c.nodes(role="storage")]
    [(mount / name).write_text("0") for name in [*WAYS, "shell"]]
    c.kill(*storage)
    jobs = {name: subprocess.Popen([sys.executable, "-c", WRITER, mount / name, way], stdin=subprocess.PIPE) for name, way in WAYS.items()}
    given(subprocess.call(["sh", "-c", f"exec >> shell; printf {'1' * 3000}; exec > /dev/null"], cwd=mount) == 0, "the shell failed")
    codes = {name: job.wait() for name, job in jobs.items()}
    given(set(codes.values()) <= {errno.EROFS, errno.ETIMEDOUT}, f"the writers ended with {codes}")
    c.start(*storage)
    given(within(90, lambda: not any(c.root.glob("*.note"))), "a log is still pending")
    [job.stdin.close() for job in jobs.values()]
    wrong = [name for name, code in codes.items() if code == errno.EROFS and c.run("cat", f"/{name}") != b"0"]
    has_line = c.run("cat", "/shell") == b"0" + b"1" * 3000
    promise(has_line and not wrong, f"refused and saved: {wrong}; the shell's line was {'saved' if has_line else 'lost'}")
