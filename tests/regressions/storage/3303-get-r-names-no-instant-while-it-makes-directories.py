"""Owed (H8, C3): what a running walk needs is kept beyond the retention period, so `get -r` copies a subtree at one instant.

Instead, `get -r` tells nobody of its instant while it makes its local directories. If that is slow, it fails with no fault.

CONTROL=1 has the local disk slow at making files instead of directories.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

DIRS, FILES = 20, 40
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER;
static void lag(const char *flag, int ms) {
    pthread_mutex_lock(&turn);
    if (getenv(flag) && !access(getenv(flag), F_OK)) usleep(ms * 1000);
    pthread_mutex_unlock(&turn);
}
int mkdir(const char *path, unsigned mode) { return lag("SLOW_DIRS", 800), syscall(SYS_mkdirat, AT_FDCWD, path, mode); }
int open64(const char *path, int flags, ...) {
    if (strstr(path, "/.tidewater-")) lag("SLOW_FILES", 20);
    return syscall(SYS_openat, AT_FDCWD, path, flags, 0644);
}
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2, "--retention", "2s") as c:
    shim, slow, copy = c.root / "slow.so", c.root / "slow", c.root / "copy"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SLOW_DISK.encode(), check=True)
    for number in range(DIRS):
        (c.root / f"tree/{number}").mkdir(parents=True)
        for file in range(FILES):
            (c.root / f"tree/{number}/{file}").touch()
    c.run("put", "-r", c.root / "tree", "/tree"), slow.touch()
    what = "SLOW_FILES" if os.environ.get("CONTROL") == "1" else "SLOW_DIRS"
    env = {**c.env(), "LD_PRELOAD": str(shim), what: str(slow)}
    walk = subprocess.Popen([BINARY, "get", "-r", "/tree", copy], env=env, stderr=subprocess.PIPE)
    try:
        given(within(30, copy.exists), "the walk has not begun")
        time.sleep(2)
        c.run("rm", "-r", "/tree")
        time.sleep(8)  # The walk outlasts the retention period.
        given(walk.poll() is None, "the walk has ended")
    finally:
        slow.unlink()
    said = walk.communicate()[1].decode().strip()
    promise(walk.returncode == 0, f"get -r exited with {walk.returncode}: {said[-200:]}")
    promise(len(list(copy.glob("*/*"))) == DIRS * FILES, "get -r left files out")
    print("held")
