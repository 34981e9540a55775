"""Owed (P6b): faults cost only time. With a majority of a replica set running, it reads and writes with no operator.

Instead: while each sync of the voters' disks takes 1.8 s, no leader lasts until its first commit. So no write succeeds and no read is
served, though every node runs and every sync succeeds. CONTROL=1 has each sync take 0.5 s.
"""

import os
import subprocess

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
    os.truncate(lag, 500 if os.environ.get("CONTROL") == "1" else 1800)
    write, read = c.attempt("put", "-", "/g", data=b"new"), c.attempt("cat", "/f")
    os.truncate(lag, 0)
    promise(
        write.returncode == 0 and read.stdout == b"saved",
        f"put exits with {write.returncode}, and cat with {read.returncode}: {(write.stderr + read.stderr).decode()}",
    )
    print("held")
