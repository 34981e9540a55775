"""Owed (F6): `admin lost-files` names exactly the listed files that cannot be read.

Instead, after one replica set is restored from a backup, a listed copy whose rows went with it cannot be read, and only `check` says so.
CONTROL=1 takes the backup after the files are saved.
"""

import os
import shutil

from rig import Cluster, given, promise, within

SET = [f"east-meta-{n}" for n in (4, 5, 6)]

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4, "--meta-nodes", 6) as c:
    data = lambda name: c.dir / "data" / name

    def back_up():
        [c.dev("stop", it) for it in SET]
        [shutil.copytree(data(it), c.root / it) for it in SET]
        c.start(*SET)
        c.run("admin", "wait-healthy")

    def save():
        c.run("put", "-", f"{home}/new", data=os.urandom(17 << 20))  # more spans than an entry repeats
        c.run("cp", f"{home}/new", paths[0])

    dirs = [f"/{n}" for n in range(32)]
    c.run("mkdir", *dirs)
    [c.dev("stop", it) for it in SET]
    lists = lambda it: c.attempt("ls", it, "--timeout", "3s").returncode == 0
    paths, home = [next(filter(lists, dirs)) + "/file"], next(it for it in dirs if not lists(it))
    c.start(*SET)
    c.run("admin", "wait-healthy")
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
    named = sorted(it["path"] for it in c.json("admin", "lost-files"))
    print([reads[it] for it in unread[:1]], c.attempt("check").stdout.decode()[:500], c.attempt("sync", "--contents"))
    promise(
        named == unread,
        f"{unread} are listed and cannot be read; lost-files names {named}, and status says {c.json('status')['verdict']}",
    )
