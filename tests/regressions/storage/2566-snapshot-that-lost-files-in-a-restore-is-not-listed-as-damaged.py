"""After one replica set is restored, a later snapshot has files that can never be read, and is not listed as damaged.

Owed: N9, a snapshot that is later than the backup "is gone, whole, or listed as damaged". The pass marks a snapshot only if a page
of its manifest is lost. If the pages are on other sets, it is listed as sound, though copies in it have lost their records.

With CONTROL=1 the copies are made before the backup.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
DIRS = SNAPSHOTS = 12

with Cluster("--regions", 1, "--meta-nodes", 9, "--replicas", 3, "--storage-nodes", 3, "--shards", 9) as c:
    last_set = [node["name"] for node in c.nodes(role="meta")][6:]
    c.run("mkdir", "/t", *[f"/t/{n}" for n in range(DIRS)])
    data = os.urandom(50_000)
    for n in range(DIRS):
        c.run("put", "-", f"/t/{n}/original", data=data)
    copy = lambda: [c.run("cp", f"/t/{n}/original", f"/t/{n}/copy") for n in range(DIRS)]
    if CONTROL:
        copy()
    time.sleep(2)
    c.kill(*last_set)
    for node in last_set:
        c.back_up(node)
    c.start(*last_set)
    if not CONTROL:
        copy()
    for n in range(SNAPSHOTS):
        c.run("snapshot", "create", "/t", f"s{n}")

    passes = lambda: sum(
        log.read_text().count("reconciling has ended is_complete=true") for log in (c.dir / "logs").glob("*meta*")
    )
    before = passes()
    c.kill(*last_set)
    for node in last_set:
        c.restore(node)
    c.start(*last_set)
    given(within(20, lambda: c.attempt("admin", "vouch", "--accept-loss", *last_set).returncode == 0), "cannot vouch")
    given(within(30, lambda: passes() > before), "the pass has not ended")
    time.sleep(6)

    listing = c.run("snapshot", "list").decode().splitlines()
    sound = [
        f"s{n}" for n in range(SNAPSHOTS) if any(f"s{n}" in line.split() and "damaged" not in line for line in listing)
    ]
    print(
        f"{len(sound)} of {SNAPSHOTS} snapshots are listed as sound, and {sum('damaged' in line for line in listing)} as damaged"
    )
    paths = [f"/.snapshots/{name}/{n}/copy" for name in sound[:2] for n in range(DIRS)]
    with ThreadPoolExecutor(24) as pool:
        lost = [
            read
            for read in pool.map(lambda path: c.attempt("cat", "--timeout", "8s", path), paths)
            if read.stdout != data
        ]
    promise(
        not lost,
        lost
        and f"{len(lost)} of {len(paths)} files of sound snapshots cannot be read: exit {lost[0].returncode}: {lost[0].stderr.decode().strip()}",
    )
