"""B5: `backup verify` exits with 0 only for a backup that protects every file, which one past its time does not.

B3: a `backup create` that exits with 0 is of one instant, which one that has outlived a loss of writes need not be.
"""

import os
import shutil
import signal
import subprocess

from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 2, "--keep-erased", "20s") as c:
    c.run("put", "-", "/file", data=os.urandom(20_000))
    c.run("backup", "create", c.root / "backup")
    is_refused = within(40, lambda: c.attempt("backup", "verify", c.root / "backup").returncode == 1)
    promise(is_refused, "`verify` passes a backup whose time has passed")

A, B, C = (f"east-meta-{number}" for number in (1, 2, 3))
STORAGE = [f"east-storage-{number}" for number in (1, 2, 3)]

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 2, "--keep-erased", "1h") as c:
    c.run("put", "-", "/file", data=os.urandom(20_000))
    c.kill(C)
    c.run("put", "-", "/given-up", data=b"only on two voters")
    # The backup waits for the storage nodes, once it has read the tree.
    c.kill(*STORAGE)
    create = subprocess.Popen([BINARY, "backup", "create", c.root / "backup", "--timeout", "10m"], env=c.env())
    try:
        given(within(60, lambda: len(list(c.root.glob("backup/*.flaws.table"))) == 2), "the tree was not read")
        create.send_signal(signal.SIGSTOP)
        c.kill(A, B)
        shutil.rmtree(c.nodes(name=B)[0]["data_dir"])
        c.start(B, C)

        def is_vouched_for() -> bool:
            c.attempt("admin", "vouch", "--accept-loss", B, C)
            return c.attempt("mkdir", "-p", "--timeout", "3s", "/after").returncode == 0

        given(within(120, is_vouched_for), "the set did not serve after the vouch")
        given(c.attempt("stat", "/given-up").returncode == 1, "no write was lost")
        c.start(*STORAGE)
        create.send_signal(signal.SIGCONT)
        promise(create.wait(180) != 0, "a backup of writes that the cluster has given up exits with 0")
    finally:
        create.kill()
