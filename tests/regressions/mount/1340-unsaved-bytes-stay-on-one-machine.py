#!/usr/bin/env python3
"""Owed (E6): what a mount could not save becomes an unfinished version, which only its writer and root can read. While the
cluster cannot take it, it waits in the spool, within its user's share, and outlives the mount.

Instead: it lay for an hour in one machine's spool, where its writer could not read it, and any user could push it out.
"""

import os
import subprocess
import sys
from pathlib import Path

from rig import Cluster, given, promise, within

ALICE, BOB, MIB = 1001, 1002, 1 << 20
WRITER = """import os, sys
path, uid, flags, offset, size, then = sys.argv[1], *map(int, sys.argv[2:6]), sys.argv[6]
os.setgroups([]), os.setgid(uid), os.setuid(uid)
fd = os.open(path, flags, 0o644)
os.pwrite(fd, b"x" * size, offset), exec(then), os.kill(os.getpid(), 9)"""
NEW = os.O_WRONLY | os.O_CREAT | os.O_TRUNC

given(os.geteuid() == 0, "it takes root to be several users")
with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 4) as c:
    c.root.chmod(0o755), (spool := c.root / "spool").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "none", spool], check=True)
    try:
        flags = "--spool", spool, "--timeout", "3s"
        mount, storage = c.mount("east", *flags), [it["name"] for it in c.nodes(role="storage")]
        for uid in ALICE, BOB:
            c.run("issue", c.dir, f"user:{uid}:{uid}", c.root / f"{uid}.toml")

        def die(uid: int, name: str, size: int, flags: int = NEW, offset: int = 0, then: str = "") -> None:
            arguments = map(str, [mount / name, uid, flags, offset, size, then])
            done = subprocess.run([sys.executable, "-c", WRITER, *arguments], capture_output=True)
            given(done.returncode == -9, f"the writer of {name} ended with {done.stderr!r}")

        def unfinished(uid: int, name: str) -> bytes:
            credential = ["--cluster", c.root / f"{uid}.toml"] if uid else []
            return c.attempt(*credential, "cat", "--unfinished", f"/{name}").stdout

        def check(uid: int, name: str, expected: bytes) -> None:
            promise(within(60, lambda: unfinished(uid, name) == expected), f"{name}: {unfinished(uid, name)[:20]!r}")

        for name, mode in ("grown", "666"), ("secret", "622"), ("blind", "622"):
            c.run("put", "-", f"/{name}", data=b"old"), c.run("chmod", mode, f"/{name}")
        die(ALICE, "removed", 10, then="os.unlink(path)")
        die(ALICE, "new", 5000), check(ALICE, "new", b"x" * 5000), check(0, "new", b"x" * 5000)
        promise(not unfinished(BOB, "new") and not (mount / "new").exists(), "another user can see it")
        die(ALICE, "grown", 2, os.O_RDWR, 3), check(ALICE, "grown", b"oldxx")
        history = [(it["size"], it["unfinished"]) for it in c.json("history", "/grown")]
        promise(history == [(5, True), (3, False)], f"its history is {history}")
        c.run("get", "--unfinished", "/grown", c.root / "copy"), c.run("restore", "--unfinished", "/grown")
        promise((c.root / "copy").read_bytes() == c.run("cat", "/grown") == b"oldxx", "it was not copied, or restored")
        oldest = c.json("history", "/grown")[-1]["time"]
        promise(c.run("cat", "--at", oldest, "/grown") == b"old", "a version is not found by the time that it shows")
        die(ALICE, "blind", 2, os.O_WRONLY, 3), check(ALICE, "blind", b"xx")
        die(ALICE, "secret", 1, os.O_WRONLY), check(0, "secret", b"xld")
        promise(not unfinished(ALICE, "secret"), "a user who may only write a file can read it")
        promise(c.json("history", "/removed") == [], "a file that was removed has left a version")

        c.kill(*storage)
        die(BOB, "bobs", 2 * MIB)
        for number in range(4):
            die(ALICE, f"{number}", 3 * MIB)
        log = Path(f"{mount}.log")
        promise(within(60, lambda: "evicted" in log.read_text()), "12 MiB wait in a share of 10")
        c.mounts[mount].kill(), c.mounts[mount].wait(), c.start(*storage), c.mount("east", *flags)
        check(BOB, "bobs", b"x" * 2 * MIB)
        for number in range(1, 4):
            check(ALICE, f"{number}", b"x" * 3 * MIB)
        promise(within(30, lambda: not any(spool.iterdir())), "they are still in the spool")
        promise(not unfinished(ALICE, "0") and len(c.json("history", "/3")) == 1, "there are too many")
    finally:
        subprocess.run(["umount", "-l", spool])
    print("ok")
