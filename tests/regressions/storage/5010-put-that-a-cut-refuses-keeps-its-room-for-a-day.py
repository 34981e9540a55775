"""Owed (W10): an upload that is refused gives back its room, unless its writer is killed or its save has an unknown outcome.

Instead: in a cut, `put` stores the whole file, exits with 69 and "nothing was changed", and leaves its blocks until `abandon_after`.
A script that repeats it until it works fills the region, which still refuses every new file when the cut has ended.
CONTROL=1 makes the same tries with no cut, and has them refused because the name is taken.
"""

import os
import time

from rig import Cluster, given, promise, within

is_control = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10, "--disk-size", "200MiB") as c:
    result = c.root / "result"
    result.write_bytes(os.urandom(12 << 20))
    c.run("put", "-", "/taken", data=bytes(5000), region="west")
    if not is_control:
        c.dev("cut", "west")
        time.sleep(5)
    codes = []
    for _ in range(20):
        codes.append(
            c.attempt("--timeout", "5s", "put", result, "/taken" if is_control else "/result", region="west").returncode
        )
        time.sleep(0.5)
    given(0 not in codes and 74 not in codes, f"not all tries were refused: {codes}")
    c.dev("heal")
    given(within(60, lambda: c.attempt("sync", region="west").returncode == 0), "the cut did not end")

    def used_mib() -> int:
        return next(int(line.split()[2]) for line in c.run("df").decode().splitlines() if line.startswith("west")) >> 20

    time.sleep(5)
    is_freed = within(45, lambda: used_mib() < 10)
    again = c.attempt("put", result, "/result", region="west")
    promise(
        is_freed,
        f"refused puts {codes} still take {used_mib()} of 600 MiB, and the next one exits with {again.returncode}: {again.stderr.decode().strip()}",
    )
    print("held")
