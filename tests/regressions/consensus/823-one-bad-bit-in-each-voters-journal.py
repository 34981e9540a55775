#!/usr/bin/env python3
"""Each voter's store has one flipped bit in the middle of its journal, each in another write. Then all three restart.

Owed (P1, P6): a damaged copy costs time. Every write is still whole on two disks of three.
Instead: a journal ends at its first bad write, and the logs had been cut behind the later ones. So every voter loses
them, and the shard waits for `admin vouch`, which gives them up.
"""
from rig import *

EAST, ROUNDS, FILES = ["east-meta-1", "east-meta-2", "east-meta-3"], 8, 400

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 16) as c:
    journals = [Path(c.nodes(name=name)[0]["data_dir"]) / "store/0.jnl" for name in EAST]
    mount = c.mount()
    (mount / "hot").mkdir()
    for round in range(ROUNDS):
        for n in range(FILES):
            (mount / f"hot/{round}-{n}").write_bytes(f"<{round}-{n}>".encode())
        last = f"<{round}-{FILES - 1}>".encode()
        given(within(60, lambda: all(last in it.read_bytes() for it in journals)), "the stores were not written")
    c.kill(*EAST)

    for round, journal in enumerate(journals):
        with open(journal, "r+b") as file:
            file.seek(file.read().index(f"<{round}-7>".encode()))
            file.write(b"=")
    c.start(*EAST)
    is_whole = lambda: len(c.attempt("ls", "--timeout", "5s", "/hot").stdout.split()) == ROUNDS * FILES
    promise(within(60, is_whole), "the files are not back: " + " ".join(c.attempt("status").stdout.decode().split())[:300])
    promise(c.attempt("admin", "wait-healthy", "--timeout", "60s").returncode == 0, "the set is not healthy")
