"""A file that was open while the primary was restored is confirmed afterwards, and can never be read.

Owed: P1, once its close has succeeded a file can be read back. The close comes after the restore, so it is no lost write. The writer
has spans in volumes that were opened after the backup. The restored registry gives their numbers, and their first epoch too, to volumes
of another code. So the check of the epochs at the save passes.

With CONTROL=1 the nodes are restarted and not restored.
"""

import os
import subprocess
import time

from rig import BINARY, Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 5, "--shards", 2) as c:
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

    # The cluster has a loopback address of its own, and `dev address` has too few to spare.
    host = c.nodes()[0]["address"].split(":")[0]

    def grow(numbers):
        for n in numbers:
            address = f"{host}:{19000 + n}"
            c.run("admin", "add", f"east-storage-{n}", address, "--disk", f"../data/east-storage-{n}/disk-1:1GiB")
        c.start(*[f"east-storage-{n}" for n in numbers])
        given(
            within(20, lambda: sum(disk["volumes"] > 20 for disk in c.json("admin", "disks")) == numbers[-1]),
            "the new nodes get no volumes",
        )

    c.kill(*voters)
    for node in voters:
        c.back_up(node)
    c.start(*voters)
    # Six nodes bring volumes of 4+2, and sixteen those of 10+4.
    grow([6])
    time.sleep(2)
    data = os.urandom(70_000_000)
    writer = subprocess.Popen([BINARY, "put", "-", "/result"], env=c.env(), stdin=subprocess.PIPE)
    try:
        writer.stdin.write(data[:-1000])
        writer.stdin.flush()
        given(
            within(20, lambda: sum(disk["used_bytes"] for disk in c.json("admin", "disks")) > 40_000_000),
            "the writer has stored no span",
        )
        grow(range(7, 17))

        c.kill(*voters)
        for node in [] if CONTROL else voters:
            c.restore(node)
        c.start(*voters)
        given(within(20, lambda: c.attempt("admin", "vouch", "--accept-loss", *voters).returncode == 0), "cannot vouch")
        c.attempt("admin", "wait-healthy", "--timeout", "15s")
        time.sleep(3)
        writer.communicate(data[-1000:])
    finally:
        writer.kill()

    print("put exits with", writer.returncode)
    given(writer.returncode == 0 or not CONTROL, "the file was not saved")
    if writer.returncode == 0:
        read = c.attempt("cat", "/result", "--timeout", os.environ.get("TIMEOUT", "15s"))
        print(read.stderr.decode() + c.run("status").decode().splitlines()[0])
        promise(read.stdout == data, "a file that was saved after the restore cannot be read")
