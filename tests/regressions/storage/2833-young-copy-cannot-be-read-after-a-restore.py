"""Owed (O15, V4): after a replica set has been restored, the pass gives each listed file its bytes back.

Instead, a copy that another set lists cannot be read, if its original is younger than the backup too.
CONTROL=1 takes the backup after the files are saved.
"""

import os
import shutil

from rig import Cluster, given, promise, within

SET = [f"east-meta-{n}" for n in (4, 5, 6)]

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--meta-nodes", 6) as c:
    data = lambda name: c.dir / "data" / name
    paths = [f"/{(n + 1) % 16}/file" for n in range(16)]

    def back_up():
        [c.dev("stop", it) for it in SET]
        [shutil.copytree(data(it), c.root / it) for it in SET]
        c.start(*SET)
        c.run("admin", "wait-healthy")

    def save():
        for n, path in enumerate(paths):
            c.run("put", "-", f"/{n}/new", data=os.urandom(50_000))
            c.run("cp", f"/{n}/new", f"/{n}/copy")
            c.run("mv", f"/{n}/copy", path)

    c.run("mkdir", *(f"/{n}" for n in range(16)))
    for step in (save, back_up) if os.environ.get("CONTROL") == "1" else (back_up, save):
        step()
    c.kill(*SET)
    for name in SET:
        shutil.rmtree(data(name)), shutil.copytree(c.root / name, data(name))
    c.start(*SET)
    given(within(20, lambda: c.attempt("admin", "vouch", "--accept-loss", *SET).returncode == 0), "no vouch")
    given(
        within(40, lambda: any("reconciling has ended" in it.read_text() for it in (c.dir / "logs").iterdir())),
        "no pass",
    )
    reads = {it: c.attempt("cat", it, "--timeout", "2s") for it in paths if c.attempt("stat", it).returncode == 0}
    unread = sorted(it for it in reads if reads[it].returncode)
    promise(not unread, f"{unread} are listed and cannot be read")
