"""Owed (O6, P6b): `admin place` can be run again, and a disk that stalls costs only time.

A node is placed out of its set and back again, while its store stalls for some seconds. When the stall ends it drops its
replicas, though it is a member again. Their leaders think that it has all, so on a quiet cluster `place` never ends.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
STALL = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/"))
        while (access(getenv("STALL_WHILE"), F_OK) == 0) usleep(100000);
    return syscall(SYS_fdatasync, fd);
}
"""

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 8) as c:

    def place(last, seconds):
        command = subprocess.Popen(
            [BINARY, "admin", "place", f"east-meta-1,east-meta-2,{last}"],
            env=c.env(),
            stderr=subprocess.PIPE,
            text=True,
        )
        within(seconds, lambda: command.poll() is not None)
        command.kill()
        return command.communicate()[1].splitlines()[-1:], command.returncode

    shim, switch = c.root / "stall.so", c.root / "switch"
    given(
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=STALL.encode()).returncode == 0,
        "no C compiler",
    )
    c.run(
        "admin",
        "add",
        "east-meta-4",
        c.run("dev", "address", c.dir, "east").decode().strip(),
        "--data-dir",
        "../data/east-meta-4",
    )
    c.start("east-meta-4"), c.dev("stop", "east-meta-3")
    subprocess.run(
        [BINARY, "dev", "start", c.dir, "east-meta-3"],
        env={**c.env(), "LD_PRELOAD": str(shim), "STALL_WHILE": str(switch)},
        check=True,
    )
    c.run("admin", "wait-healthy", "--timeout", "30s"), time.sleep(3)
    if not CONTROL:
        switch.touch()
    try:
        place("east-meta-4", 8), time.sleep(1.5), place("east-meta-3", 3)
    finally:
        switch.unlink(missing_ok=True)
    said, code = place("east-meta-3", 90)
    promise(code == 0, f"90 s after the stall, `place` still says {said}")
    print("held")
