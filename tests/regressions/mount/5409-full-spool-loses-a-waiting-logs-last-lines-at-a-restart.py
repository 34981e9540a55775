"""M25: "The next mount with the same spool and credential saves a waiting stream, once". semantics.md, of a full spool: "`write` gives
`ENOSPC`. A log lacks only that write."

A job's log grows in a cut until the spool is full. The mount is then stopped by SIGTERM, and started again after the cut. The lines
whose writes had succeeded should all arrive. The last of them are in the spool, but the next mount drops them, and nobody is told.
"""

import contextlib
import os
import subprocess
import time

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 4, "--shards", 16) as c:
    spool = c.root / "spool"
    spool.mkdir()
    size = "64m" if os.environ.get("CONTROL") else "2m"
    given(
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", spool]).returncode == 0,
        "no small file system",
    )
    try:
        mnt = c.mount("west", "--spool", spool)
        logs = {f"log{n}": os.open(mnt / f"log{n}", os.O_WRONLY | os.O_CREAT | os.O_APPEND) for n in range(2)}
        written = dict.fromkeys(logs, b"")

        def write(count):
            for name, file in logs.items():
                for _ in range(count):
                    line = b"%08d %s\n" % (len(written[name]), b"x" * 990)
                    with contextlib.suppress(OSError):
                        written[name] += line[: os.write(file, line)]

        write(1)
        time.sleep(4)
        c.dev("cut", "west")
        for _ in range(6):
            write(600 // len(logs))
            time.sleep(2.5)
        for file in logs.values():
            with contextlib.suppress(OSError):
                os.close(file)
        c.mounts[mnt].terminate()
        c.mounts[mnt].wait(60)
        c.dev("heal")
        c.mount("west", "--spool", spool)
        saved = lambda: {name: c.run("cat", f"/{name}") for name in logs}
        within(25, lambda: saved() == written)
        lacking = {name: f"{len(it)} of {len(written[name])}" for name, it in saved().items() if it != written[name]}
        promise(not lacking, f"of the bytes whose writes had succeeded, the logs have: {lacking}")
    finally:
        subprocess.run(["umount", "-l", spool])
