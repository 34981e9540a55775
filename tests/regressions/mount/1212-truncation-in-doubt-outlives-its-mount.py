#!/usr/bin/env python3
"""Owed (M5): an appender's line arrives once, if its mount dies while another process's truncation is in doubt.

Instead it was lost if the cluster had forgotten that request by the next mount. That takes ten minutes, so ask for it with `--forget`.
"""
from rig import *

# This script holds no file of a mount that it kills.
WRITER = """import errno, os, sys
log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
print(flush=True)
for call in sys.stdin:
    try:
        eval(call), print(flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)"""
OLD, CUT = b"old\n" * 2000, 4000


def send(pids, number):
    for pid in pids:
        os.kill(pid, number)


with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 1) as c:
    (spool := c.root / "spool").mkdir()
    here, there = c.mount("east", "--timeout", "8s", "--spool", spool), c.mount()
    (here / "log").write_bytes(OLD)
    voter, storage = c.nodes(role="meta")[0], [it["pid"] for it in c.nodes(role="storage")]
    start = lambda: subprocess.Popen([sys.executable, "-c", WRITER, here / "log"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    (neighbour := start()).stdout.readline(), (cutter := start()).stdout.readline()
    send(storage, signal.SIGSTOP)
    print(f"os.ftruncate(log, {CUT})", file=cutter.stdin, flush=True)
    # The call has looked at the file, and waits for its bytes. If it is slower, it is refused.
    time.sleep(0.5), send([voter["pid"]], signal.SIGSTOP), send(storage, signal.SIGCONT)
    starts = {"": [OLD[:CUT]], "EROFS": [OLD], "ETIMEDOUT": [OLD, OLD[:CUT]]}[error := cutter.stdout.readline().strip()]
    # It ends with its file open, so its line is owed.
    said = neighbour.communicate(r"os.write(log, b'neighbour\n')")[0].strip()
    promise(not said, f"after {error} the appender got {said}")
    c.mounts[here].kill(), c.mounts[here].wait(), cutter.communicate()
    c.kill(voter["name"]), c.start(voter["name"])  # The request is lost.
    with open(there / "log", "ab") as file:
        file.write(b"other\n")
    time.sleep(610 if "--forget" in sys.argv else 0)
    c.mount("east", "--spool", spool)
    given(within(120, lambda: not any(spool.glob("tidewater-pending-*"))), "the log is still pending")
    left = c.run("cat", "/log")
    promise(left in [it + b"other\nneighbour\n" for it in starts], f"after {error} the log has {len(left)} bytes and ends with {left[-20:]}")
    print(f"held after {error}")
