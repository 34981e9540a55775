"""Owed (P6c, M2, M3, P11): a private file's calls end while the spool's disk hangs, and what they leave behind does no harm when it goes on.

Instead they wait for the disk. A log must then have each line once, and a private file whose writer was told
of a failure must not be published. Needs root, for a loop device.
"""

import contextlib
import os
import subprocess
import sys

from rig import Cluster, given, promise, within

WRITER = """
import os, sys
fd = os.open(sys.argv[1], int(sys.argv[2]))
os.close(os.dup(fd)), os.write(fd, b"first,"), print(flush=True), input()
for call in lambda: os.pwrite(fd, b"second,", 6), lambda: os.close(fd):
    try:
        call()
    except TimeoutError:
        pass
"""


def run(*command):
    given(subprocess.run(list(map(str, command)), capture_output=True).returncode == 0, f"{command} failed")


with (
    Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2) as c,
    contextlib.ExitStack() as undo,
):
    spool = c.root / "spool"
    spool.mkdir()
    run("truncate", "-s", "128M", c.root / "disk")
    run("mkfs.ext4", "-q", c.root / "disk")
    run("mount", "-o", "loop", c.root / "disk", spool)
    undo.callback(subprocess.run, ["umount", "-l", spool])
    mount, writers = c.mount("east", "--spool", spool, "--timeout", "5s"), []
    for name, flags in ("private", os.O_RDWR | os.O_TRUNC), ("log", os.O_WRONLY | os.O_APPEND):
        c.run("put", "-", f"/{name}", data=b"old,")
        command = [sys.executable, "-c", WRITER, mount / name, str(flags)]
        writers.append(subprocess.Popen(command, stdin=-1, stdout=-1, bufsize=0))
        writers[-1].stdout.readline()
    given(within(30, lambda: c.run("cat", "/log") == b"old,first,"), "the log is not saved")
    given(within(30, lambda: any(spool.glob("*.note"))), "the private file never reached the spool")
    undo.callback(subprocess.run, ["fsfreeze", "--unfreeze", spool], capture_output=True)
    run("fsfreeze", "--freeze", spool)
    for writer in writers:
        writer.stdin.write(b"\n")
    promise(within(60, lambda: writers[0].poll() is not None), "the private file's writer has no answer")
    c.run("put", "--replace", "-", "/private", data=b"anew")
    run("fsfreeze", "--unfreeze", spool)
    given(within(60, lambda: not any(spool.glob("tidewater-pending-*"))), "the drafts do not end")
    promise(within(30, lambda: c.run("cat", "/log") == b"old,first,second,"), "the log lacks a line, or has one twice")
    promise(c.run("cat", "/private") == b"anew", "a close that had timed out has undone a later save")
