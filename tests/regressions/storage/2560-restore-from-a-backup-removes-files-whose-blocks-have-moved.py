"""After a restore from a backup, the pass removes files that nobody removed, if their blocks have since moved to other disks.

Owed: O15, the pass "gives each listed file its record back, or removes the name of one that was purged", and P6d. Storage nodes are
added after the backup, and blocks move to them by themselves. The registry comes back with its old lists of disks. The pass asks
those, takes their "missing" for a purge, and removes the names, though the files are older than the backup and all their blocks exist.
`status` says OK, `check` finds nothing, and after the retention period the blocks are erased.

With CONTROL=1 no nodes are added.
"""

import os
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    voters = [node["name"] for node in c.nodes(role="meta")]
    # A node that stands by keeps the cluster map, so the restore loses no `admin add`.
    c.run(
        "admin",
        "add",
        "east-meta-4",
        c.run("dev", "address", c.dir, "east").decode().strip(),
        "--data-dir",
        "../data/east-meta-4",
    )
    c.start("east-meta-4")
    names = {f"f{n}" for n in range(600)}
    (c.root / "t").mkdir()
    for name in names:
        (c.root / "t" / name).write_bytes(os.urandom(20_000))
    c.run("put", "-r", c.root / "t", "/t")
    time.sleep(2)
    c.run("put", "-", "/t/last")

    c.kill(*voters)
    for node in voters:
        c.back_up(node)
    c.start(*voters)
    c.run("admin", "wait-healthy", "--timeout", "30s")
    if not CONTROL:
        for n in range(4, 10):
            address = c.run("dev", "address", c.dir, "east").decode().strip()
            c.run("admin", "add", f"east-storage-{n}", address, "--disk", f"../data/east-storage-{n}/disk-1:1GiB")
            c.start(f"east-storage-{n}")
        # Each of the first three disks had all 12 MB.
        given(
            within(35, lambda: max(disk["used_bytes"] for disk in c.json("admin", "disks")) < 7_000_000),
            "the blocks have not moved",
        )
        time.sleep(3)
    given(
        within(10, lambda: c.attempt("check", "--contents").returncode == 0),
        "the cluster is not sound before the restore",
    )

    passes = lambda: sum(
        log.read_text().count("reconciling has ended is_complete=true") for log in (c.dir / "logs").glob("*meta*")
    )
    before = passes()
    c.kill(*voters)
    for node in voters:
        c.restore(node)
    c.start(*voters)
    given(within(20, lambda: c.attempt("admin", "vouch", "--accept-loss", *voters).returncode == 0), "cannot vouch")
    given(within(30, lambda: passes() > before), "the pass has not ended")
    time.sleep(5)

    gone = names - set(c.run("ls", "/t").decode().split())
    print(f"{c.run('status').decode().splitlines()[0]} check exits with {c.attempt('check', '--contents').returncode}")
    promise(
        not gone,
        f"{len(gone)} of {len(names)} files that are in the backup, and that nobody removed, have been removed by the pass",
    )
