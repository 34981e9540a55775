"""After the first replica set is restored, files of a set that lost nothing can never be read, while `status` says OK.

Owed: T1, `status` says OK only if "no file is or could be unreadable"; O3, a span that no region has is reported by `status`;
and P3, whose "retry" never ends here. The cluster grows after the backup, so it opens new volumes, and files are saved in them.
The restored registry gives the same numbers to volumes of another code. All the blocks exist, but nothing finds them or misses them.

With CONTROL=1 the cluster grows before the backup.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 5, "--shards", 8) as c:
    first_set = [node["name"] for node in c.nodes(role="meta")][:3]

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

    def back_up():
        c.kill(*first_set)
        for node in first_set:
            c.back_up(node)
        c.start(*first_set)

    c.run("mkdir", "/t", *[f"/t/{n}" for n in range(12)])
    if not CONTROL:
        back_up()
    # Six nodes bring volumes of 4+2, and sixteen those of 10+4.
    grow([6])
    time.sleep(2)
    files = {f"/t/{n % 12}/{n}": os.urandom(400_000) for n in range(24)}
    for path, data in files.items():
        c.run("put", "-", path, data=data)
    grow(range(7, 17))
    if CONTROL:
        back_up()

    c.kill(*first_set)
    for node in first_set:
        c.restore(node)
    c.start(*first_set)
    given(within(20, lambda: c.attempt("admin", "vouch", "--accept-loss", *first_set).returncode == 0), "cannot vouch")
    c.attempt("admin", "wait-healthy", "--timeout", "15s")
    time.sleep(int(os.environ.get("SETTLE", 10)))

    # Those in the directories of the restored set are lost writes.
    listed = sorted(set(files) & set(c.run("ls", "-R", "/t").decode().split()))
    given(listed, "no directory is on the second set")
    with ThreadPoolExecutor(24) as pool:
        reads = list(pool.map(lambda path: c.attempt("cat", "--timeout", "4s", path), listed))
    lost = [read for path, read in zip(listed, reads) if read.stdout != files[path]]
    verdict = c.run("status").decode().splitlines()[0]
    print(lost[0].stderr.decode() if lost else "", end="")
    promise(
        not lost or not verdict.startswith("OK"),
        f"{len(lost)} of {len(listed)} listed files cannot be read, and status says {verdict}",
    )
