#!/usr/bin/env python3
"""Owed (D1, and bug 220): a loop that works on each entry of a listing reaches its end, however long it takes.

If it outlasted the retention period and had removed or renamed an entry, as `rm -r` or a queue's consumer does, `readdir` gave ESTALE.
"""
from rig import *

NAMES = [f"f{n:04}" for n in range(2500)]
WORK = {
    "removes": os.unlink,
    "renames": lambda path: os.rename(path, path.with_name(f"seen-{path.name}")),
    "appends": lambda path: path.open("a", buffering=1).write("more\n"),
    "rewrites": lambda path: path.write_text("anew"),
    "creates": lambda path: path.with_suffix(".out").write_text("result"),
}

with Cluster("--regions", 1, "--storage-nodes", 0, "--shards", 1, "--retention", "8s") as c:
    (local := c.root / "data").mkdir()
    for name in NAMES:
        (local / name).touch()
    for verb in WORK:
        c.run("put", "-r", local, f"/{verb}")
    mount, begun, wrong = c.mount(), [], []
    for verb, work in WORK.items():
        entries = os.scandir(mount / verb)
        names = [next(entries).name for _ in range(3)]
        for name in names:
            work(mount / verb / name)
        begun.append((verb, entries, names))

    def is_pruned():
        c.run("touch", "/scratch"), c.run("rm", "/scratch")
        return b"retention" in c.attempt("ls", "--at", then, "/").stderr

    c.run("touch", "/mark")
    then = c.json("stat", "/mark")["ctime"]
    given(within(120, is_pruned), "nothing was pruned")
    for verb, entries, names in begun:
        try:
            if names + [entry.name for entry in entries] != NAMES:
                wrong.append(f"a reader that {verb} got other names")
        except OSError as error:
            wrong.append(f"a reader that {verb} got {error.strerror}")
    promise(not wrong, "; ".join(wrong))
    print("held")
