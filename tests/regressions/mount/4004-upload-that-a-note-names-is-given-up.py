"""Owed (E6): giving back the room of a refused upload never takes bytes that an unfinished version needs.

A spool that is short of room has no copy of what was uploaded, and its note names the upload. So that must stay while the version
waits, also if the mount ends. If the same mount stores the version, the upload must then go. Run as root.
"""

import errno
import os
import signal
import subprocess
import time
from pathlib import Path

from rig import Cluster, given, promise, within

MIB = 1 << 20
# Two whole spans, which take 48 MiB with their parity, and a little more.
DATA = os.urandom(32 * MIB + 1000)

with Cluster("--regions", 1, "--storage-nodes", 6, "--shards", 4) as c:
    (spool := c.root / "spool").mkdir()
    given(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", spool]).returncode == 0, "no small spool")

    def is_waiting() -> bool:
        return any(spool.glob("tidewater-note-*"))

    def unsaved() -> int:
        return c.json("df")[0]["unsaved_bytes"]

    def write_in_vain(mount: Path, name: str) -> None:
        c.run("mkdir", f"/{name}")
        file = os.open(mount / name / "model", os.O_WRONLY | os.O_CREAT)
        for start in range(0, 32 * MIB, MIB):
            os.write(file, DATA[start : start + MIB])
        # The next write has the spool let go of what is stored.
        given(within(60, lambda: unsaved() >= 48 * MIB), "the spans are not stored")
        os.write(file, DATA[32 * MIB :])
        c.run("quota", "set", f"/{name}", "--bytes", "1MiB")
        try:
            os.close(file)
            given(False, "the quota did not refuse the file")
        except OSError as error:
            given(error.errno == errno.EDQUOT, f"the close gave {error}")
        given(within(30, is_waiting), "nothing waits in the spool")

    def require_whole(name: str) -> None:
        # An erasure that is not due has had its time.
        time.sleep(3)
        c.run("quota", "set", f"/{name}", "--bytes", "1GiB")
        promise(within(90, lambda: not is_waiting()), f"the version of {name} cannot be stored")
        read = c.attempt("cat", "--unfinished", f"/{name}/model")
        promise(read.stdout == DATA, f"the version of {name} has {len(read.stdout)} bytes: {read.stderr.decode()}")

    try:
        first = c.mount("east", "--spool", spool)
        write_in_vain(first, "stays")
        require_whole("stays")
        promise(within(30, lambda: unsaved() == 0), f"{unsaved()} bytes stay unsaved once the version is stored")

        write_in_vain(first, "ends")
        c.mounts[first].send_signal(signal.SIGTERM), c.mounts[first].wait(60)
        c.mount("east", "--spool", spool)
        require_whole("ends")
        print("held")
    finally:
        subprocess.run(["umount", "-l", spool])
