"""Owed (operations.md "Moving the primary", the fix of 3484): if it is too late to call a move off and the new region is lost,
`admin promote OLD --lost NEW --yes` gives the old primary its writes back.

Instead it makes the lost region the primary, and then exits with 1, a definite no: "east is the primary, and is not said to be lost".
Writes stay refused. CONTROL=1 lets the move end before west is lost.
"""

import os
import subprocess
import time
from pathlib import Path

from rig import BINARY, Cluster, given, promise, within

SLOW_DISK = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void lag(void) { if (!access(getenv("LAG_FILE"), F_OK)) usleep(400000); }
int fsync(int fd) { return lag(), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return lag(), syscall(SYS_fdatasync, fd); }
"""

with Cluster("--regions", 2, "--storage-nodes", 0) as c:
    # Slow syncs in west only widen the moment between east's acceptance and the command's end.
    shim, lag = c.root / "slow.so", c.root / "lag"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SLOW_DISK.encode(), check=True)
    west = [it["name"] for it in c.nodes(region="west", role="meta")]
    for name in west:
        c.kill(name)
        slow = {**c.env(), "LD_PRELOAD": str(shim), "LAG_FILE": str(lag)}
        subprocess.run([BINARY, "dev", "start", c.dir, name], env=slow, check=True, capture_output=True)
    c.run("admin", "wait-healthy"), c.run("put", "-", "/f", data=b"saved")
    stores = [Path(it["data_dir"]) / "store" for it in c.nodes(region="east", role="meta")]

    def promises(store):
        """How often a node has stored a promise: once for the fence, and once for the acceptance."""
        return sum(it.open("rb").read(1 << 20).count(b"epoch") for it in store.glob("*.jnl"))

    before = list(map(promises, stores))
    lag.touch()
    move = subprocess.Popen([BINARY, "admin", "move-primary", "west"], env=c.env(), stdout=subprocess.DEVNULL)
    if os.environ.get("CONTROL") == "1":
        given(move.wait() == 0, "the move failed")
    else:
        while not all(promises(it) >= n + 2 for it, n in zip(stores, before)):
            given(move.poll() is None, "the move ended first")
            time.sleep(0.005)
        move.kill(), move.wait()
    c.kill(*west)
    done = c.attempt("admin", "promote", "east", "--lost", "west", "--switched-off", "west", "--yes")
    writes = within(
        10, lambda: c.attempt("put", "--replace", "-", "/g", "--timeout", "3s", data=b"new").returncode == 0
    )
    promise(
        done.returncode == 0 and writes,
        f"promote exits with {done.returncode}: {done.stderr.decode().strip()}; east takes writes: {writes}; {c.attempt('status').stdout.decode()[:200]}",
    )
    promise(c.run("cat", "/f") == b"saved", "a file was lost")
    print("held")
