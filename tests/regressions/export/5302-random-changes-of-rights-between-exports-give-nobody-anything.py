"""I6: `export` gives nobody a right that the original withheld.

Owners, modes and names change at random between exports, some of which are killed. Each user holds open every local directory that
they have ever reached. Nobody may read bytes in the copy that the cluster has not let them read at the instant of some export.
"""

import os
import random
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from resource import RLIMIT_NOFILE, getrlimit, setrlimit

from rig import BINARY, Cluster, given, promise

USERS = {7101: 7201, 7102: 7201, 7103: 7203}
DIRECTORY_MODES, FILE_MODES = (0o700, 0o750, 0o755, 0o755, 0o777), (0o600, 0o640, 0o644, 0o644)
SEEDS, ROUNDS = range(6), 14


@dataclass
class Entry:
    uid: int
    gid: int
    mode: int
    text: bytes | None = None

    def allows(self, uid: int, right: int) -> bool:
        shift = 6 if uid == self.uid else 3 if USERS[uid] == self.gid else 0
        return bool(self.mode >> shift & right)


@contextmanager
def acting_as(uid: int) -> Iterator[None]:
    os.setegid(USERS[uid])
    os.seteuid(uid)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


def read_all(held: dict[int, int], copy: os.PathLike[str]) -> set[bytes]:
    """Goes down and up from each directory that is `held`, by inode, and holds those that it reaches too."""
    texts, top = set(), os.stat(copy).st_ino
    with suppress(PermissionError):
        held[top] = held.get(top) or os.open(copy, os.O_RDONLY)
    ahead = list(held.items())
    for inode, directory in ahead:
        with suppress(PermissionError, FileNotFoundError):
            for name in os.listdir(directory) + [".."] * (inode != top):
                with suppress(PermissionError, FileNotFoundError):
                    opened = os.open(name, os.O_RDONLY, dir_fd=directory)
                    if not os.path.isdir(opened):
                        texts.add(os.read(opened, 100))
                    elif held.setdefault(found := os.fstat(opened).st_ino, opened) == opened:
                        ahead.append((found, opened))
                        continue
                    os.close(opened)
    return texts


def change(c: Cluster, tree: dict[str, Entry], dice: random.Random) -> None:
    def below(path: str) -> list[str]:
        return [it for it in tree if f"{it}/".startswith(f"{path}/")]

    def set_rights(path: str) -> None:
        entry = tree[path]
        if dice.random() < 0.5:
            entry.uid = dice.choice(list(USERS))
            entry.gid = USERS[entry.uid]
            c.run("chown", f"{entry.uid}:{entry.gid}", path)
        entry.mode = dice.choice(FILE_MODES if entry.text else DIRECTORY_MODES)
        c.run("chmod", f"{entry.mode:o}", path)

    old = dice.choice(list(tree))
    parent = dice.choice([path for path, it in tree.items() if not it.text and path.count("/") < 4])
    directory, file, kind = f"{parent}/{dice.choice('ab')}", f"{parent}/{dice.choice('xyz')}", dice.random()
    if kind < 0.25 and directory not in tree:
        c.run("mkdir", directory)
        tree[directory] = Entry(0, 0, 0)
        set_rights(directory)
    elif kind < 0.6:
        if tree.pop(file, None):
            c.run("rm", file)
        tree[file] = Entry(0, 0, 0, dice.randbytes(8))
        c.run("put", "-", file, data=tree[file].text)
        set_rights(file)
    elif kind < 0.8 or old.count("/") == 1:
        set_rights(old)
    elif (new := file if tree[old].text else directory) not in tree and not new.startswith(f"{old}/"):
        c.run("mv", old, new)
        tree.update({new + path.removeprefix(old): tree.pop(path) for path in below(old)})
    else:
        c.run("rm", "-r", old)
        for path in below(old):
            del tree[path]


def readable(tree: dict[str, Entry], uid: int) -> set[bytes]:
    def is_reached(path: str) -> bool:
        return all(it.allows(uid, 1) for above, it in tree.items() if path.startswith(f"{above}/"))

    return {it.text for path, it in tree.items() if it.text and it.allows(uid, 4) and is_reached(path)}


os.setgroups([])
setrlimit(RLIMIT_NOFILE, (getrlimit(RLIMIT_NOFILE)[1],) * 2)
with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.root.chmod(0o755)
    reads, took = 0, 0.0
    for seed in SEEDS:
        dice, top, copy = random.Random(seed), f"/tree-{seed}", c.root / f"copy-{seed}"
        c.run("mkdir", top)
        c.run("chmod", "755", top)
        tree = {top: Entry(0, 0, 0o755)}
        allowed: dict[int, set[bytes]] = {uid: set() for uid in USERS}
        held: dict[int, dict[int, int]] = {uid: {} for uid in USERS}
        for number in range(ROUNDS):
            for _ in range(5 if number else 20):
                change(c, tree, dice)
            began = time.monotonic()
            if number and dice.random() < 0.25:
                export = subprocess.Popen([BINARY, "export", top, copy], env=c.env(), stdout=subprocess.DEVNULL)
                time.sleep(took * dice.uniform(0.5, 1))
                export.kill()
                export.wait()
            else:
                said = c.json("export", top, copy)
                took = time.monotonic() - began
                listed = {it["path"] for it in said["not_kept"]}
                for path, entry in tree.items():
                    local = copy / os.path.relpath(path, top)
                    found = local.stat()
                    is_same = (found.st_uid, found.st_gid, found.st_mode & 0o7777) == (entry.uid, entry.gid, entry.mode)
                    promise(is_same != (path in listed), f"seed {seed}, export {number}: {path} is {found}: {said}")
                    promise(not entry.text or local.read_bytes() == entry.text, f"seed {seed}: {path} differs")
            for uid in USERS:
                allowed[uid] |= readable(tree, uid)
                with acting_as(uid):
                    texts = read_all(held[uid], copy) - {b""}
                promise(
                    texts <= allowed[uid],
                    f"seed {seed}, export {number}: {uid} reads a file that was never open to them",
                )
                reads += len(texts)
    given(reads > 100, "the users could read next to nothing")
