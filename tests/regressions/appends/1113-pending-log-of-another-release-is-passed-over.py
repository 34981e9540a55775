#!/usr/bin/env python3
"""Owed (E6, O11): a mount reports a pending log whose note it cannot read, and leaves that as it is.

Instead it said nothing, and the lines lay in the spool for good.
"""
from rig import *

JOB = """import os, sys
fds = [os.open(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND) for name in "abc"]
print(flush=True), input()
for fd in fds:
    os.write(fd, b"lines")
os._exit(0)"""

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1) as c:
    (spool := c.root / "spool").mkdir()
    first, voter = c.mount("east", "--spool", spool, "--timeout", "2s"), c.nodes()[0]["name"]
    for name in "abc":
        c.run("put", "-", f"/{name}")
    job = subprocess.Popen([sys.executable, "-c", JOB], cwd=first, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline(), c.kill(voter), job.communicate(b"\n")
    c.mounts[first].kill(), c.mounts[first].wait(), c.start(voter)
    notes = list(spool.glob("*.note"))
    given(len(notes) == 3, f"the mount has left {len(notes)} notes")

    # After its first line a note has its format. The third stays as it is.
    changes = [lambda it: b"\1" + it[1:], lambda it: it[:20]]
    for note, change in zip(notes, changes):
        boot, rest = note.read_bytes().split(b"\n", 1)
        note.write_bytes(boot + b"\n" + change(rest))
    second = c.mount("east", "--spool", spool)
    promise(within(60, lambda: not notes[2].exists()), "the log with a sound note is not saved")
    promise(b"".join(c.run("cat", f"/{name}") for name in "abc") == b"lines", "its lines are lost")
    for note in notes[:2]:
        promise(within(10, lambda: note.stem in Path(f"{second}.log").read_text()), "a log that cannot be saved is not reported")
        promise(note.exists() and note.with_suffix("").read_bytes() == b"lines", "a log that cannot be saved is gone")
    print("held")
