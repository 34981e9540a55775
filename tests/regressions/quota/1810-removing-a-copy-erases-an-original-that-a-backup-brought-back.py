"""After one replica set is restored from a backup, removing a copy erases the bytes of its listed original.

Owed: V4, of a copy and its original "either can be changed, removed or purged, and the other stays whole", and O15, the
pass "gives each listed file its record back, or removes the name of one that was purged". An original that was removed in
the lost time is listed again, and reads rightly after the pass, since its copy has kept the bytes. But its home still notes
that its owner has let go. So when the copy is removed, the blocks are erased, and the listed original can never be read.

With CONTROL=1 a snapshot keeps the bytes in place of the copies, and is deleted in their place.
"""

import os
import time

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
DIRS = 12

with Cluster(
    "--regions", 1, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 4, "--shards", 8, "--retention", "1s"
) as c:
    second_set = [node["name"] for node in c.nodes(role="meta")][3:]
    c.run("mkdir", "/t", *[f"/t/{n}" for n in range(DIRS)])
    # Some of these are written in a directory of the first set, and moved to one of the second.
    files, copies = {}, []
    for n in range(DIRS):
        path = f"/t/{(n + 1) % DIRS}/original"
        files[path] = os.urandom(50_000)
        c.run("put", "-", f"/t/{n}/draft", data=files[path])
        c.run("mv", f"/t/{n}/draft", path)
        if not CONTROL:
            copies.append(f"/t/{n}/copy")
            c.run("cp", path, copies[-1])
    if CONTROL:
        c.run("snapshot", "create", "/t", "kept")
    time.sleep(3)

    c.kill(*second_set)
    for node in second_set:
        c.back_up(node)
    c.start(*second_set)
    c.run("rm", *files)
    time.sleep(15)

    c.kill(*second_set)
    for node in second_set:
        c.restore(node)
    c.start(*second_set)
    given(within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *second_set).returncode == 0), "cannot vouch")
    c.run("admin", "wait-healthy", "--despite", "files-that-cannot-be-read", "--timeout", "60s")
    time.sleep(8)

    read = lambda path: c.attempt("cat", "--timeout", "5s", path)
    back = [path for path in files if read(path).stdout == files[path]]
    print(f"{len(back)} originals are back and whole; check exits with {c.attempt('check', '--contents').returncode}")

    c.run(*(["snapshot", "delete", "kept"] if CONTROL else ["rm", *copies]))
    time.sleep(15)
    lost = [path for path in back if read(path).stdout != files[path]]
    if lost:
        print(
            c.attempt("ls", "-l", lost[0]).stdout.decode()
            + read(lost[0]).stderr.decode()
            + c.run("status").decode().splitlines()[0]
        )
    promise(
        not lost,
        f"{len(lost)} of {len(back)} originals that were whole after the restore are erased since their copies were removed",
    )
