"""Owed (E6, P3): the exact bytes of a killed writer become an unfinished version, which waits in the spool across a restart of the mount. No read gives wrong bytes.

Instead, if the file was larger than the spool and the mount stays down for longer than `abandon_after`, the version has its full length, zeros where the
cluster has erased its bytes, and `cat --unfinished` exits with 0. Run as root.
"""

import os
import signal
import subprocess
import sys
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
DATA = b"x" * (40 << 20)
WRITER = "import os, sys\nf = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)\n[os.write(f, b'x' * (1 << 20)) for _ in range(40)], print(flush=True), input()"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    c.run("admin", "set", "--abandon-after", "1h" if CONTROL else "20s"), c.run("sync", region="west")
    (spool := c.root / "spool").mkdir()
    given(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24m", "tmpfs", spool]).returncode == 0, "no small spool")
    try:
        first = c.mount("west", "--spool", spool, "--timeout", "5s")
        writer = subprocess.Popen(
            [sys.executable, "-c", WRITER, first / "model"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        given(writer.stdout.readline(), "the writer failed")
        time.sleep(2), c.dev("cut", "west"), time.sleep(3)
        writer.kill(), writer.wait()
        given(within(30, lambda: list(spool.glob("tidewater-note-*"))), "nothing waits in the spool")
        c.mounts[first].send_signal(signal.SIGTERM), c.mounts[first].wait(40), c.dev("heal")
        time.sleep(5 if CONTROL else 50)
        c.mount("west", "--spool", spool, "--timeout", "2s")  # It looks for each erased piece for that long.
        given(within(80, lambda: not list(spool.glob("tidewater-note-*"))), "the version still waits in the spool")
        read = c.attempt("cat", "--unfinished", "/model", region="west")
        promise(
            read.stdout == DATA or read.returncode != 0 and DATA.startswith(read.stdout),
            f"`cat --unfinished` exited with {read.returncode}, and {read.stdout.count(0)} of its {len(read.stdout)} bytes are zeros that were never written",
        )
        print("held")
    finally:
        subprocess.run(["umount", "-l", spool])
