"""Owed (P6a, P6b): a voter that returns with an empty disk catches up, and that costs only time.

Instead, if it was added after a `move-primary`, and first asks a node whose map is too old to have it, it takes itself for deposed. The
other voters take its word, and store that. The primary then refuses all writes for good, though no region was ever promoted.
Here north is cut off from all but the new node, whose routes do not lead through the relay. CONTROL=1 does not cut north off.
"""

import atexit
import os
import re
import shutil
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

NEW = "west-meta-4"

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.run("admin", "move-primary", "west")
    c.run("sync", region="north")
    if os.environ.get("CONTROL") != "1":
        c.dev("cut", "north")
    address = c.run("dev", "address", c.dir, "west").decode().strip()
    c.run("admin", "add", NEW, address, "--data-dir", f"../data/{NEW}", region="west")
    c.start(NEW)
    given(
        within(30, lambda: c.attempt("admin", "replace", "west-meta-1", NEW, region="west").returncode == 0),
        "no replace",
    )
    file = c.dir / "nodes" / f"{NEW}.toml"
    file.write_text(re.sub(r'(?m)^"[\d.:]+" = "[\d.:]+"\n', "", file.read_text()))
    log = open(c.dir / "logs" / f"{NEW}.log", "a")
    start = lambda: subprocess.Popen([BINARY, "node", file], stdout=log, stderr=log)
    stop = lambda: (node.kill(), node.wait())
    c.kill(NEW)
    node = start()
    atexit.register(stop)
    writes = lambda: c.attempt("put", "--replace", "-", "/probe", "--timeout", "2s", region="west")
    deadline, turns = time.monotonic() + (30 if os.environ.get("CONTROL") == "1" else 55), 0
    while time.monotonic() < deadline and within(5, lambda: writes().returncode == 0):
        stop()
        shutil.rmtree(c.dir / "data" / NEW, ignore_errors=True)
        node = start()
        turns += 1
        time.sleep(0.8)
    print(turns, "starts,", (c.dir / "logs" / f"{NEW}.log").read_text().count("gone on without"), "deposed")
    c.dev("heal")
    if not within(12, lambda: writes().returncode == 0):
        print(c.attempt("status", region="west").stdout.decode())
        for command in (
            ["rejoin", "west", "--yes"],
            ["move-primary", "east"],
            ["move-primary", "west"],
            ["go-alone"],
            ["promote", "east", "--lost", "west"],
        ):
            print(*command, "->", c.attempt("admin", *command, "--timeout", "3s").stderr.decode().strip())
        voters = ["west-meta-2", "west-meta-3"]
        c.kill(*voters)
        stop()
        node = start()
        c.start(*voters)
        promise(
            within(12, lambda: writes().returncode == 0),
            f"after {turns} starts of one voter on an empty disk, with all nodes up, joined and restarted: {writes().stderr.decode().strip()}",
        )
