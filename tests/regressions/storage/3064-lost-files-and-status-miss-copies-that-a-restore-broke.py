"""Owed (F6, T1): `admin lost-files` names exactly the listed files that cannot be read, and `status` does not say OK beside one.

Instead, after one replica set is restored from a backup, a listed file whose rows went with it cannot be read, and only `check` says so.
A large file that was moved stays so. A copy of one must come back (O15).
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
        for command, path in zip(("cp", "mv"), paths):
            c.run("put", "-", f"{home}/{command}", data=text)
            c.run(command, f"{home}/{command}", path)

    dirs = [f"/{n}" for n in range(32)]
    c.run("mkdir", *dirs)
    [c.dev("stop", it) for it in SET]
    lists = lambda it: c.attempt("ls", it, "--timeout", "3s").returncode == 0
    away, home = next(filter(lists, dirs)), next(it for it in dirs if not lists(it))
    paths, text = [f"{away}/copy", f"{away}/moved"], os.urandom(17 << 20)  # more spans than an entry repeats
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
    c.run("admin", "wait-healthy", "--despite", "files-that-cannot-be-read")
    unread = [it for it in paths if c.attempt("cat", it, "--timeout", "10s").stdout != text]
    given(unread or os.environ.get("CONTROL") == "1", "every file can be read, so there is nothing to name")
    named, verdict = sorted(it["path"] for it in c.json("admin", "lost-files")), c.json("status")["verdict"]
    promise(named == unread, f"{unread} are listed and cannot be read, and lost-files names {named}")
    promise(not unread or verdict.upper() != "OK", f"{unread} cannot be read, and status says OK")
    promise(paths[0] not in unread, "the copy cannot be read")
