"""Owed (H8, C3): what a running walk needs is kept beyond the retention period, so `get -r` copies a subtree at one instant.

Instead, `get -r` makes its local files and links on the threads that also talk to the cluster. If the local disk stalls
there, no node hears of its instant, and it fails with no fault.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

# More than `get` makes at once, so that some are looked up only after the stall.
ENTRIES = 300
STALLED_DISK = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall(const char *path) {
    while (strstr(path, "/.tidewater-") && !access(getenv("STALL_WHILE"), F_OK)) usleep(50000);
}
int open64(const char *path, int flags, ...) { return stall(path), syscall(SYS_openat, AT_FDCWD, path, flags, 0644); }
int symlink(const char *target, const char *path) { return stall(path), syscall(SYS_symlinkat, target, AT_FDCWD, path); }
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2, "--retention", "2s") as c:
    shim, stall = c.root / "stall.so", c.root / "stall"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=STALLED_DISK.encode(), check=True)
    env = {**c.env(), "LD_PRELOAD": str(shim), "STALL_WHILE": str(stall)}
    # One after the other, since the instant of one walk would keep the other's tree too.
    for kind, make in ("files", lambda path: path.touch()), ("links", lambda path: path.symlink_to("nowhere")):
        tree, copy = c.root / kind, c.root / f"copy-of-{kind}"
        tree.mkdir()
        for number in range(ENTRIES):
            make(tree / str(number))
        c.run("put", "-r", tree, f"/{kind}"), stall.touch()
        walk = subprocess.Popen([BINARY, "get", "-r", f"/{kind}", copy], env=env, stderr=subprocess.PIPE)
        try:
            given(within(30, copy.exists), "the walk has not begun")
            time.sleep(2)
            c.run("rm", "-r", f"/{kind}")
            time.sleep(8)  # The walk outlasts the retention period.
            given(not os.listdir(copy), "the disk has not stalled")
        finally:
            stall.unlink()
        said = walk.communicate()[1].decode().strip()
        promise(walk.returncode == 0, f"get -r of {kind} exited with {walk.returncode}: {said[-200:]}")
        promise(len(os.listdir(copy)) == ENTRIES, f"get -r left {kind} out")
    print("held")
