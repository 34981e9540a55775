"""O6: `admin add` "can be run again if it is interrupted" (deployment.md).

It changes the map first, and writes the new node's file afterwards. If a signal ends it in between, the same command is
refused with "there is a node ... already", and there is no file to start that node with.
"""

import os
import signal
import subprocess

from rig import BINARY, Cluster, promise

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4) as c:
    for name in ("new-1", "new-2", "new-3"):
        add = [
            "admin",
            "add",
            name,
            c.run("dev", "address", c.dir, "west").decode().strip(),
            "--disk",
            f"../data/{name}/disk:1GiB",
        ]
        timeout = 100 if os.environ.get("CONTROL") else 0.02
        # Each run gets a little further than the one before, until one ends by itself.
        while True:
            run = subprocess.Popen([BINARY, *add], env=c.env("west"), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
            try:
                run.wait(timeout)
                break
            except subprocess.TimeoutExpired:
                run.send_signal(signal.SIGTERM)
                run.wait()
                timeout += 0.02
        promise(
            (c.dir / "nodes" / f"{name}.toml").exists(),
            f"run again, it exits with {run.returncode} ({run.stderr.read().decode().strip()}), and {name} has no file to start it with",
        )
