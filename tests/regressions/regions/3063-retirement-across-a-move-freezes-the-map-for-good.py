"""Owed (O6, F1, P6b): `retire-region` and `move-primary` may overlap. Either is refused or both hold, and the cluster can be administered afterwards.

Instead, if the retirement's last step is logged as the move pauses writes, the registry refuses the new epoch's map for good.
The two commands are held at those steps by signals. CONTROL=1 lets the retirement end first.
"""

import os
import random
import subprocess
import threading
import time

from rig import BINARY, Cluster, promise, within
from stepwise import lines_in_lockstep

with Cluster("--regions", 3, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:

    def admin(words, method, number, together, delay, said):
        env = {**c.env(), "TIDEWATER_LOG": "tidewater_net::peer=trace"}
        command = [BINARY, "admin", *words, "--timeout", "10s"]
        with subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as run:
            last = ""
            for line in lines_in_lockstep(run):
                last = line if line.startswith("tidewater:") else last
                if f"calling method={method}" in line and (number := number - 1) == 0:
                    together.wait(30)
                    time.sleep(max(delay, 0))
        said[words[0]] = (run.returncode, last)

    deadline, turn, lead = time.monotonic() + 70, 0, 0.0
    while time.monotonic() < deadline:
        to, together, said = ("west", "east")[turn % 2], threading.Barrier(2), {}
        turn += 1
        late = -5 if os.environ.get("CONTROL") == "1" else random.uniform(0.01, 0.6)
        runs = [
            (["retire-region", "north"], "SetMap", 5, together, late),
            (["move-primary", to], "PauseWrites", 1, together, -late),
        ]
        threads = [threading.Thread(target=admin, args=(*it, said)) for it in runs]
        [it.start() for it in threads], [it.join() for it in threads]
        print(round(late, 3), said)
        if said["move-primary"][0] or said["retire-region"][0] == 0:
            break
    moves = lambda: c.attempt("admin", "move-primary", to, "--timeout", "5s")
    if not within(15, lambda: moves().returncode == 0):
        for words in (
            ["status"],
            ["mkdir", "/d"],
            ["put", "-", "/f"],
            ["admin", "set", "--retention", "7d"],
            ["admin", "retire-region", "north"],
        ):
            done = c.attempt(*words, "--timeout", "3s", data=bytes(5000))
            print(*words, "->", done.returncode, (done.stdout + done.stderr).decode().strip())
        promise(False, f"with every node up, move-primary still says: {moves().stderr.decode().strip()}")
