#!/usr/bin/env python3
"""Owed (M24): in `job >> tmp; mv tmp final`, `final` never holds only a part of the output.

Instead, if the last lines wait for room in a quota and `final` is outside it, they are saved just after the move, and a reader can come in between.
CONTROL=1: the quota is raised before the move.
"""

import os
import threading

from rig import Cluster, given, promise

with Cluster("--regions", 2, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4, "--rtt", 200) as c:
    east, west = c.mount(), c.mount("west")
    (west / "team").mkdir(), (west / "final").write_bytes(b"old")
    log = os.open(west / "team/tmp", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.write(log, b"a line\n" * 10_000), os.fsync(log)
    # A periodic save may come between the line and the new limit.
    for _ in range(20):
        c.run("quota", "set", "/team", "--bytes", 1_000_000)
        os.write(log, b"a line\n")
        c.run("quota", "set", "/team", "--bytes", 70_000)
        try:
            os.fsync(log)
        except TimeoutError:
            break
    if os.environ.get("CONTROL"):
        c.run("quota", "set", "/team", "--bytes", 1_000_000), c.run("sync", region="west")
    whole, seen = os.fstat(log).st_size, set()
    mover = threading.Thread(target=os.rename, args=[west / "team/tmp", west / "final"])
    mover.start()
    while mover.is_alive():
        seen.add(len((east / "final").read_bytes()))
    given((east / "final").stat().st_size == whole, "the move failed")
    promise(seen <= {3, whole}, f"a reader of final got {seen - {3, whole}} of {whole} bytes")
