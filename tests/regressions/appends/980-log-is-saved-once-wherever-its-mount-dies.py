#!/usr/bin/env python3
"""Owed (semantics.md, "Errors"): the next mount saves, once, the lines that a killed mount was saving.

The mount is killed while its request waits for a stopped voter, which may then apply it, or while its bytes wait for storage.
"""
from rig import *

JOB = """import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
while line := sys.stdin.readline():
    exec(line), print(flush=True)"""

class Job:
    def __init__(self, path):
        self.process = subprocess.Popen([sys.executable, "-c", JOB, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
        self.do("pass")

    def begin(self, code):
        self.process.stdin.write(code.encode() + b"\n")

    def do(self, code):
        self.begin(code), given(self.process.stdout.readline(), f"{code} failed")

def check(name, outage, steps, left):
    """`steps` gives the size of the lines that the mount is then saving."""
    (spool := c.root / name).mkdir()
    mount = c.mount("east", "--spool", spool, "--timeout", "120s")
    (mount / name).write_bytes(b"0")
    job = Job(mount / name)
    end = outage()
    size = steps(job)
    is_noted = lambda: any(it.with_suffix("").stat().st_size == size for it in spool.glob("*.note"))
    promise(within(30, is_noted), f"{name}: the lines would die with the mount")
    c.mounts[mount].kill(), c.mounts[mount].wait()
    job.process.kill(), job.process.wait()
    end(), c.mount("east", "--spool", spool)
    given(within(90, lambda: not any(spool.glob("tidewater-pending-*"))), f"{name}: the log is still pending")
    promise((found := c.run("cat", f"/{name}")) == left, f"{name} left {len(found)} bytes, which end in {found[-9:]}")

def stopped_voter():
    pid = c.nodes(name=voter)[0]["pid"]
    os.kill(pid, signal.SIGSTOP)
    return lambda: os.kill(pid, signal.SIGCONT)

def dead_storage():
    c.kill(*storage)
    return lambda: c.start(*storage)

def exits(job):
    job.begin("os.write(fd, b'1'), os._exit(0)")
    return 1

def lives_on(job):
    job.do("os.write(fd, b'1')")
    return 1

def is_taken_back(job):
    job.begin("os.write(fd, b'1' * 100_000), os.dup2(0, fd)")
    return 100_000

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 8) as c:
    storage = [it["name"] for it in c.nodes(role="storage")]
    (voter,) = [it["name"] for it in c.nodes() if it["role"] != "storage"]
    check("exits", stopped_voter, exits, b"01")
    check("lives-on", stopped_voter, lives_on, b"01")
    check("is-taken-back", dead_storage, is_taken_back, b"0" + b"1" * 100_000)
