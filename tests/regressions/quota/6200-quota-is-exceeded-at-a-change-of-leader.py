"""Owed (W1, P6): racing writers do not exceed a quota, and killing a node changes no answer into a wrong one.

Instead a new leader of shard 0 knows nothing of the room that the old one has reserved. If another replica set's disks take a second or two to sync just
then, that room is given out twice. The slow disk is a preloaded `fdatasync`.
"""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import fsspec
from rig import BINARY, Cluster, given, promise

CONTROL = os.environ.get("CONTROL") == "1"
SLOW = b"""#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { while (access(getenv("SLOW_WHILE"), F_OK) == 0) usleep(10000); return syscall(SYS_fdatasync, fd); }
"""

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 2) as c:
    library, switch = c.root / "slow.so", c.root / "switch"
    given(
        subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SLOW).returncode == 0,
        "no C compiler",
    )
    for name in "east-meta-4", "east-meta-5", "east-meta-6":
        c.dev("stop", name)
        subprocess.run(
            [BINARY, "dev", "start", c.dir, name],
            env={**c.env(), "LD_PRELOAD": str(library), "SLOW_WHILE": str(switch)},
            check=True,
        )
    fs = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml"), auto_mkdir=False)
    for turn in range(5):
        quotas = [f"/{turn}-{n}" for n in range(16)]
        for top in quotas:
            fs.makedirs(f"{top}/a"), fs.makedirs(f"{top}/b"), c.run("quota", "set", top, "--bytes", 1000)
        c.run("admin", "wait-healthy", "--timeout", "60s"), time.sleep(3)
        leader = c.nodes(name=c.json("status")["shards"][0]["leader"])[0]
        with ThreadPoolExecutor(32) as pool:
            switch.touch(), [pool.submit(fs.pipe_file, f"{top}/a/f", bytes(1000)) for top in quotas], time.sleep(0.2)
            if not CONTROL:
                os.kill(leader["pid"], signal.SIGKILL)
            [pool.submit(fs.pipe_file, f"{top}/b/f", bytes(1000)) for top in quotas], time.sleep(1.5), switch.unlink()
        if not CONTROL:
            c.start(leader["name"])
        over = [size for top in quotas if (size := fs.du(top)) > 1000]
        promise(
            not over, f"after the death of {leader['name']}, {len(over)} of 16 quotas of 1000 bytes hold {set(over)}"
        )
    print("held")
