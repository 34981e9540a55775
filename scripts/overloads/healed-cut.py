"""The west is cut off, and 48,000 saves fail there. When the cut heals there is no load, and the primary must go on serving (P6b).

Each failed save is given up in the background, so the heal lets a backlog loose on two replica sets that share two cores.
With OUTAGE=set in the environment, one of those sets is down in place of the cut.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from cores import pin
from rig import Cluster, given, promise
from tidewater._native import Client

CLIENTS, SAVES_EACH, FILE_BYTES, PATIENCE_S = 48, 1000, 8000, 60
CORES = sorted(os.sched_getaffinity(0))[:12]
given(len(CORES) >= 8, "it takes eight cores")
PRIMARY, OTHERS = CORES[:2], CORES[2:]
DOWN = [f"east-meta-{number}" for number in (4, 5, 6)] if os.environ.get("OUTAGE") == "set" else []

os.sched_setaffinity(0, PRIMARY)
with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--disk-size", "4GiB") as c:
    for node in c.nodes():
        pin(node["pid"], PRIMARY if node["name"].startswith("east-meta") else OTHERS)
    pin(int((c.dir / "run/relay.pid").read_text().split()[0]), OTHERS)
    os.sched_setaffinity(0, OTHERS)
    clients = [Client(str(c.dir / "cluster.toml"), "west", timedelta(seconds=30), None, None) for _ in range(CLIENTS)]

    def save(number: int) -> str:
        try:
            writer = clients[number % CLIENTS].create(f"/{number % CLIENTS}/{number}", True, None)
            writer.write(b"x" * FILE_BYTES)
            writer.finish()
            writer.save()
        except OSError as error:
            return os.strerror(error.errno or 0)
        return "saved"

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(lambda number: clients[number].make_dir(f"/{number}", 0o777), range(CLIENTS)))
        given(set(pool.map(save, range(CLIENTS))) == {"saved"}, "the first saves failed")
        c.kill(*DOWN) if DOWN else c.dev("cut", "west")
        time.sleep(4)
        print("in the outage:", dict(Counter(pool.map(save, range(CLIENTS, CLIENTS * (SAVES_EACH + 1))))))
    os.sched_setaffinity(0, PRIMARY)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(c.start, DOWN)) if DOWN else c.dev("heal")
    os.sched_setaffinity(0, OTHERS)

    began, in_a_row = time.monotonic(), 0
    tries: list[str] = []
    while in_a_row < 15 and time.monotonic() < began + PATIENCE_S:
        code = c.attempt("--timeout", "3s", "mkdir", f"/probe-{len(tries)}").returncode
        tries.append(f"{time.monotonic() - began:.0f}s:{code}")
        in_a_row = 0 if code else in_a_row + 1
        time.sleep(1)
    print("mkdir in the primary after the outage (time:exit):", *tries)
    promise(in_a_row >= 8, f"{PATIENCE_S} s after the outage, with no load, the primary still fails calls")
    given(c.attempt("check").returncode == 0, "the cluster is damaged")
    print("the promise holds")
