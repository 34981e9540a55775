#!/usr/bin/env python3
"""P2: once a directory has been swapped, or a link switched, every call by that path changes the new directory, in a region that lags too.
A call that starts at a descriptor stays with the old one.
"""
import os
from rig import Cluster, promise


def append(path):
    with open(path, "a") as file:
        file.write("more")


CALLS = {
    "unlink": lambda it: (it / "f").unlink(),
    "rewrite": lambda it: (it / "f").write_text("another"),
    "append": lambda it: append(it / "f"),
    "truncate": lambda it: os.truncate(it / "f", 1),
    "create": lambda it: (it / "new").write_text("new"),
    "create-over": lambda it: (it / "only-in-next").write_text("new"),
    "create-exclusive": lambda it: open(it / "new", "x").close(),
    "mkdir": lambda it: (it / "sub" / "new").mkdir(),
    "rmdir": lambda it: (it / "sub").rmdir(),
    "symlink": lambda it: (it / "new").symlink_to("f"),
    "mkfifo": lambda it: os.mkfifo(it / "new"),
    "rename": lambda it: (it / "f").rename(it / "sub" / "g"),
    "chmod": lambda it: (it / "f").chmod(0o600),
    "chown": lambda it: os.chown(it / "f", 7, 7),
    "chmod-directory": lambda it: (it / "sub").chmod(0o700),
    "setxattr": lambda it: os.setxattr(it / "f", "user.a", b"b"),
}


def state(top):
    facts = lambda it: (it.lstat().st_mode, it.lstat().st_uid, it.lstat().st_size, os.listxattr(it, follow_symlinks=False))
    return {str(it.relative_to(top)): facts(it) for it in top.rglob("*")}


with Cluster("--regions", 2, "--meta-nodes", 3, "--storage-nodes", 3, "--shards", 8, "--rtt", 150) as c:
    east, west, wrong = c.mount("east"), c.mount("west"), []

    def make(name):
        for version in "old", "next":
            (east / name / version / "sub").mkdir(parents=True), (east / name / version / "f").write_text("result")
        (east / name / "next" / "only-in-next").touch()
        (east / name / "link").symlink_to("old"), (east / name / "next-link").symlink_to("next")
        c.run("sync", region="west")
        return east / name, state(east / name / "old"), state(east / name / "next")

    for how, call in CALLS.items():
        for attempt in range(10):
            top, before, fresh = make(f"moved-{how}-{attempt}")
            (top / "old").rename(top / "published"), (top / "next").rename(top / "old")
            try:
                call(west / top.name / "old")
                break
            except FileNotFoundError:
                # The west may show the moment between the two moves. A switch of the link has no such moment, and so no such excuse.
                promise((state(top / "published"), state(top / "old")) == (before, fresh), f"{how} failed, and changed something")
        else:
            promise(False, f"{how} never found the directory")
        if state(top / "published") != before or state(top / "old") == fresh:
            wrong.append(f"{how} after a move")

        top, before, fresh = make(f"linked-{how}")
        (top / "next-link").rename(top / "link")
        call(west / top.name / "link")
        if state(top / "old") != before or state(top / "next") == fresh:
            wrong.append(f"{how} after a switch")

    top, _, _ = make("descriptor")
    held = os.open(west / top.name / "old", os.O_PATH)
    (top / "old").rename(top / "published")
    os.unlink("f", dir_fd=held)
    os.close(held)
    promise(not (top / "published" / "f").exists(), "a descriptor did not stay with its directory")
    promise(not wrong, f"these changed the wrong directory: {wrong}")
