"""Owed (E5): after an `fsync` has timed out the bytes stay while the file is open, and the next `fsync` or close saves them.

Instead, if it timed out on a stall of the spool, the open file is dead for good, though disk and cluster are well again.
With CONTROL=1 the spool does not stall. Needs root, for a loop device.
"""

import contextlib
import os
import subprocess

from rig import Cluster, given, promise, within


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
    # The fault lasts for three timeouts. Its end is started now, since a later child would wait to close the file.
    seconds = 0 if os.environ.get("CONTROL") == "1" else 15
    thaw = subprocess.Popen(["sh", "-c", f"cat; sleep {seconds}; fsfreeze --unfreeze {spool}"], stdin=-1)
    fd = os.open(c.mount("east", "--spool", spool, "--timeout", "5s") / "f", os.O_RDWR | os.O_CREAT)
    os.write(fd, first := b"a" * 300_000)
    given(within(30, lambda: any(spool.glob("*.note"))), "the file never reached the spool")
    undo.callback(subprocess.run, ["fsfreeze", "--unfreeze", spool], capture_output=True)
    run("fsfreeze", "--freeze", spool)
    thaw.stdin.close()
    try:
        os.fsync(fd)
    except TimeoutError:
        print("fsync has timed out, and the name has", len(c.attempt("cat", "/f").stdout), "bytes")
    thaw.wait()

    def goes_on():
        with contextlib.suppress(OSError):
            return os.pwrite(fd, b"b", len(first)) and not os.fsync(fd)

    promise(within(20, goes_on), "20 s after the disk's return, the open file still cannot be written and saved")
    promise(c.run("cat", "/f") == first + b"b", "the file has other bytes")
