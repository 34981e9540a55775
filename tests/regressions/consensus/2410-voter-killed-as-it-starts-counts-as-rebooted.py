"""Owed (P6b): kills and restarts cost only time. promises.md: a majority that runs waits "in exactly these cases", which are
reboots and lost writes.

One voter of three is down. Another is restarted, and is killed again while it syncs the first write of its log. No machine has
rebooted and nothing is lost, but from then on the set refuses every call, and waits for the third voter or for `vouch`.
"""

import os
import subprocess

from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"  # It is killed a little later, when that sync has ended.
SLOW_DISK = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { long result = syscall(SYS_fdatasync, fd); usleep(1000000); return result; }
"""

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 2) as c:
    reads = lambda: c.attempt("cat", "/f", "--timeout", "2s").stdout == b"saved"
    shim = c.root / "slow.so"
    given(
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SLOW_DISK.encode()).returncode == 0,
        "no C compiler",
    )
    c.run("put", "-", "/f", data=b"saved")
    c.kill("east-meta-3")
    given(within(20, reads), "two voters do not serve")
    c.kill("east-meta-1")
    log = c.nodes(name="east-meta-1")[0]["data_dir"] + "/log"
    heads = lambda: {open(it.path, "rb").read(8) for it in os.scandir(log)} - {b"", bytes(8)}
    before = heads()
    node = subprocess.Popen(
        [BINARY, "node", c.dir / "nodes" / "east-meta-1.toml"],
        env={**os.environ, "LD_PRELOAD": str(shim)},
        stderr=subprocess.DEVNULL,
    )
    try:
        given(within(40, lambda: heads() - before), "the node wrote nothing")
        given(not CONTROL or within(60, reads), "the slow node does not serve")
    finally:
        node.kill(), node.wait()
    c.start("east-meta-1")
    served = within(30, reads)
    promise(
        served,
        "two intact voters of three run, and read nothing for 30 s. status: "
        + " ".join(c.attempt("status").stdout.decode().split()),
    )
    print("held")
