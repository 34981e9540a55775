"""Owed (F7, P6d; operations.md "A lost region returns"): `rejoin --export` copies out what a lost region alone has. If a file cannot be
read, the others are still copied.

Instead, once a full quota has purged one older file that was removed after the cut, the comparison ends with "its tree cannot be read".
Nothing mends that, and with --lose-files, which it advises, sound files are neither listed nor exported, and are gone.
CONTROL=1 sets a quota so large that nothing is purged.
"""

import os

from rig import Cluster, given, promise, within

LIMIT = "100MB" if os.environ.get("CONTROL") == "1" else "500kB"
RESULTS = {f"results/run/{n}/out": os.urandom(5000) for n in range(10)}

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.run("mkdir", "-p", "/scratch", *["/" + os.path.dirname(it) for it in RESULTS])
    c.run("quota", "set", "/scratch", "--bytes", LIMIT)
    c.run("put", "-", "/scratch/old", data=os.urandom(300_000))
    c.run("sync", "--contents", region="west")
    c.dev("cut", "east")
    c.run("rm", "/scratch/old")
    saves = lambda: c.attempt("put", "-", "/scratch/new", data=os.urandom(300_000)).returncode == 0
    given(within(20, saves), "the quota made no room")
    # The version under its first name outlasts the purge.
    c.run("mv", "/scratch/new", "/scratch/moved"), c.run("rm", "/scratch/moved")
    given(within(20, saves), "the quota made no room again")
    for path, data in RESULTS.items():
        c.run("put", "-", "/" + path, data=data)
    promote = lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
    given(within(40, promote), "no promotion")
    c.dev("heal")

    out = c.root / "only-in-east"
    rejoin = ["admin", "rejoin", "east", "--export", out, "--yes"]
    for _ in range(3):
        last = c.attempt(*rejoin, region="west")
        if last.returncode == 0:
            break
    if last.returncode != 0:
        given(b"--lose-files" in last.stderr, last.stderr.decode())
        print(last.stderr.decode().strip())
        c.run(*rejoin, "--lose-files", region="west")
    gone = [it for it, data in RESULTS.items() if not (out / it).exists() or (out / it).read_bytes() != data]
    promise(
        not gone,
        f"{len(gone)} of {len(RESULTS)} confirmed and readable files are not in the export, and east has rejoined",
    )
    promise(last.returncode == 0, "the rejoin needed --lose-files, though all that was saved after the cut can be read")
