"""Owed (P7, P7a): a region other than the primary shows each move wholly or not at all, and a client never goes back in time.

Instead: the west has two replica sets, and one node's syncs take 0.3 s. Directories are moved once, from /old to /new. A
client in the west finds a file under its new path, and after that under its old one. CONTROL=1 has no slow disk.
"""

# Needs 3 cores

import os
import subprocess
import time

import fsspec
from rig import BINARY, Cluster, given, promise, within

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

with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 4, "--shards", 8, "--rtt", 20) as c:
    shim, lag = c.root / "slow.so", c.root / "lag"  # The length of `lag` is the delay in ms.
    lag.touch()
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SLOW_DISK.encode(), check=True)
    c.kill("west-meta-1")
    slow = {**c.env(), "LD_PRELOAD": str(shim), "LAG_FILE": str(lag)}
    subprocess.run([BINARY, "dev", "start", c.dir, "west-meta-1"], env=slow, check=True, capture_output=True)
    c.run("admin", "wait-healthy")

    def client(region: str):
        fs = fsspec.filesystem(
            "tidewater", cluster=str(c.dir / "cluster.toml"), region=region, skip_instance_cache=True
        )
        return fs.info("/") and fs

    east, west = client("east"), client("west")
    turns, names = range(100), [f"d{number}" for number in range(8)]
    for turn in turns:
        east.makedirs(f"/{turn}/new")
        for name in names:
            east.pipe_file(f"/{turn}/old/{name}/f", b"")
    c.run("sync", region="west")

    os.truncate(lag, 0 if os.environ.get("CONTROL") == "1" else 300)
    for turn in turns:
        paths = [(f"/{turn}/old/{name}", f"/{turn}/new/{name}") for name in names]
        for old, new in paths:
            east.rename(old, new)
        time.sleep(0.03)
        for old, new in paths:
            promise(
                not (west.exists(f"{new}/f") and west.exists(f"{old}/f")),
                f"one client finds {new}/f, and after that {old}/f, from where it was moved",
            )
    given(within(30, lambda: not west.exists(old)), "the west never shows the moves")
    print("held")
