"""A limit: the rename of a file that has bytes in the spool waits while the spool's disk hangs, and then goes on.

A timeout could publish a part of the file. The script needs root, for a loop device.
"""

import contextlib
import os
import subprocess
import sys

from rig import Cluster, given, promise, within

WRITER = """
import os, sys
fd = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(fd, b"first"), input()
os.rename(sys.argv[1], sys.argv[1] + ".done")
"""


def run(*command):
    given(subprocess.run(list(map(str, command)), capture_output=True).returncode == 0, f"{command} failed")


with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 8) as c, contextlib.ExitStack() as undo:
    spool = c.root / "spool"
    spool.mkdir()
    run("truncate", "-s", "128M", c.root / "disk")
    run("mkfs.ext4", "-q", c.root / "disk")
    run("mount", "-o", "loop", c.root / "disk", spool)
    undo.callback(subprocess.run, ["umount", "-l", spool])
    given(os.path.ismount(spool), "the spool has no file system of its own")
    mount = c.mount("east", "--spool", spool, "--timeout", "3s")
    writer = subprocess.Popen([sys.executable, "-c", WRITER, mount / "f"], stdin=-1, stderr=-1, bufsize=0)
    given(within(30, lambda: any(spool.glob("*.note"))), "the file never reached the spool")
    undo.callback(subprocess.run, ["fsfreeze", "--unfreeze", spool], stderr=subprocess.DEVNULL)
    run("fsfreeze", "--freeze", spool)
    writer.stdin.write(b"\n")
    promise(not within(20, lambda: writer.poll() is not None), "the writer went on without its spool")
    run("fsfreeze", "--unfreeze", spool)
    promise(within(60, lambda: writer.poll() is not None), "the writer has no answer, though the disk works again")
    promise(writer.returncode == 0, f"the writer failed: {writer.stderr.read().decode()}")
    promise(c.run("cat", "/f.done") == b"first", "the file is not whole")
