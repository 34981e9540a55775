"""Owed (P6b): faults cost only time. With a majority of a replica set running, it reads and writes with no operator.

Instead: eight writers keep a set busy while its syncs slow down by steps to 1.8 s. The leader
steps down, none follows, and all reads and writes fail. CONTROL=1 stops at 0.7 s.
"""

import os
import subprocess
import threading
import time

from rig import BINARY, Cluster, promise

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void lag(void) { struct stat it; if (!stat(getenv("LAG_FILE"), &it)) usleep(it.st_size * 1000); }
int fsync(int fd) { return lag(), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return lag(), syscall(SYS_fdatasync, fd); }
"""

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:
    shim, lag = c.root / "slow.so", c.root / "lag"  # The length of `lag` is the delay in ms.
    lag.touch()
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SLOW_DISK.encode(), check=True)
    for node in c.nodes(role="meta"):
        c.kill(node["name"])
        slow = {**c.env(), "LD_PRELOAD": str(shim), "LAG_FILE": str(lag)}
        subprocess.run([BINARY, "dev", "start", c.dir, node["name"]], env=slow, check=True, capture_output=True)
    c.run("admin", "wait-healthy"), c.run("put", "-", "/f", data=b"saved")
    done, writes, reads = threading.Event(), [], []

    def repeat(codes: list, delay: float, *command: str) -> None:
        time.sleep(delay)
        while not done.wait(0.3):
            codes.append(c.attempt("--timeout", "20s", *command).returncode)

    jobs = [(writes, it * 0.37, "put", "--replace", "-", f"/w{it}") for it in range(8)] + [(reads, 0, "cat", "/f")]
    threads = [threading.Thread(target=repeat, args=it) for it in jobs]
    for thread in threads:
        thread.start()
    for ms, seconds in (700, 9), (1200, 12), (1800, 40):
        os.truncate(lag, 700 if os.environ.get("CONTROL") == "1" else ms)
        time.sleep(seconds)  # How long the fault lasts.
    done.set(), os.truncate(lag, 0)
    for thread in threads:
        thread.join()
    promise(not any(reads + writes), f"reads exit with {set(reads)}, and writes with {set(writes)}")
    print(f"held, in {len(reads)} reads and {len(writes)} writes")
