"""Owed (H8, C3, P6, P5a): what a running walk needs is kept for up to `region_grace` beyond the retention period, and cutting off
a region costs only time.

Instead, a `get -r` in west that has outlasted the retention period fails for good after a cut of 20 s.

CONTROL=1 leaves the cut out.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

DIRS = 2000
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
int open64(const char *path, int flags, ...) {
    pthread_mutex_lock(&turn);
    if (strstr(path, "/.tidewater-") && !access(getenv("SLOW_WHILE"), F_OK)) usleep(30000);
    pthread_mutex_unlock(&turn);
    return syscall(SYS_openat, AT_FDCWD, path, flags, 0644);
}
"""

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 2, "--retention", "2s") as c:
    shim, slow, copy = c.root / "slow.so", c.root / "slow", c.root / "copy"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SLOW_DISK.encode(), check=True)
    for number in range(DIRS):
        (c.root / f"tree/{number}").mkdir(parents=True), (c.root / f"tree/{number}/f").touch()
    c.run("put", "-r", c.root / "tree", "/tree"), c.run("sync", region="west"), slow.touch()
    env = {**c.env("west"), "LD_PRELOAD": str(shim), "SLOW_WHILE": str(slow)}  # Its local disk makes it a long walk.
    walk = subprocess.Popen([BINARY, "get", "-r", "/tree", copy], env=env, stderr=subprocess.PIPE)
    try:
        given(within(30, lambda: len(list(copy.glob("*"))) > 15), "the walk has not begun")
        time.sleep(2)
        c.run("rm", "-r", "/tree")
        time.sleep(8)  # The walk outlasts the retention period.
        given(walk.poll() is None, "the walk has ended")
        if os.environ.get("CONTROL") != "1":
            c.dev("cut", "west")
        time.sleep(20)  # How long the cut lasts.
        c.dev("heal"), c.run("sync", region="west")
    finally:
        slow.unlink()
    said = walk.communicate()[1].decode().strip()
    promise(walk.returncode == 0, f"get -r exited with {walk.returncode}: {said[-200:]}")
    promise(len(list(copy.glob("*/f"))) == DIRS, "get -r left files out")
    print("held")
