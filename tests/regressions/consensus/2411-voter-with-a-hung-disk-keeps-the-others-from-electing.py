"""Owed (P6b): a set serves with a majority running. operations.md, of a node whose disk no longer answers: "The others take over its shards."

One voter's disk hangs, and another voter is down for 20 s. When that one is back, two healthy voters of three run. But the
hung one keeps calling elections that it cannot finish, each of which makes the others wait. Shards have no leader for a minute or so.
"""

import json
import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"  # The voter with the hung disk is killed.
HANG = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    while (access(getenv("HANG_WHILE"), F_OK) == 0) usleep(100000);
    return syscall(SYS_fdatasync, fd);
}
"""

with Cluster("--regions", 1, "--storage-nodes", 0) as c:

    def leaderless():
        return sum(not it["leader"] for it in json.loads(c.attempt("status", "--json").stdout)["shards"])

    shim, switch = c.root / "hang.so", c.root / "switch"
    given(
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=HANG.encode()).returncode == 0,
        "no C compiler",
    )
    c.dev("stop", "east-meta-1")
    subprocess.run(
        [BINARY, "dev", "start", c.dir, "east-meta-1"],
        env={**c.env(), "LD_PRELOAD": str(shim), "HANG_WHILE": str(switch)},
        check=True,
    )
    c.run("admin", "wait-healthy", "--timeout", "30s"), time.sleep(3)
    switch.touch()
    try:
        c.kill("east-meta-2"), time.sleep(20)
        if CONTROL:
            c.kill("east-meta-1")
        c.start("east-meta-2")
        began = time.monotonic()
        if not within(20, lambda: not leaderless()):
            left, ended = leaderless(), within(90, lambda: not leaderless())
            promise(
                False,
                f"20 s after its majority was back, {left} of 256 shards had no leader; {leaderless()} had none after {time.monotonic() - began:.0f} s",
            )
        print(f"held: {time.monotonic() - began:.1f} s")
    finally:
        switch.unlink()
