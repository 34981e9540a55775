"""Owed (P5, E7): while a replica set of the primary has no majority, the other regions' writes are refused, and leave no trace.

Instead: the primary has grown from two replica sets to three with `admin place`, and the third is down. Writes from the west are not
refused. Those for the other two sets are applied, wait out their timeout, and end as unknown. CONTROL=1 founds the cluster
with three sets.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise, within

is_control = os.environ.get("CONTROL") == "1"

with Cluster(
    "--regions",
    2,
    "--meta-nodes",
    9 if is_control else 6,
    "--replicas",
    3,
    "--storage-nodes",
    4,
    "--shards",
    12,
    "--rtt",
    20,
) as c:
    sets = [[f"east-meta-{number}" for number in range(first, first + 3)] for first in (1, 4, 7)]
    if not is_control:
        for name in sets[2]:
            address = c.run("dev", "address", c.dir, "east").decode().strip()
            c.run("admin", "add", name, address, "--data-dir", f"../data/{name}", "--mark-dir", f"../marks/{name}")
        c.start(*sets[2])
        c.run("admin", "place", *map(",".join, sets))
    c.run("admin", "wait-healthy")
    files = [f"/d{number}/f" for number in range(8)]
    c.run("mkdir", *map(os.path.dirname, files))
    for file in files:
        c.run("put", "-", file)
    c.run("sync", region="west")

    c.kill(*sets[2])
    time.sleep(10)  # A region notices within about two seconds.
    with ThreadPoolExecutor(len(files)) as pool:
        codes = list(pool.map(lambda file: c.attempt("--timeout", "10s", "rm", file, region="west").returncode, files))

    c.start(*sets[2])
    given(within(60, lambda: c.attempt("sync", region="west").returncode == 0), "the cluster did not come back")
    gone = [file for file in files if c.attempt("stat", file).returncode == 1]
    promise(
        set(codes) == {69} and not gone,
        f"`rm` in the west exits with {codes}, where 69 is owed, and {len(gone)} of the files are gone",
    )
    print("held")
