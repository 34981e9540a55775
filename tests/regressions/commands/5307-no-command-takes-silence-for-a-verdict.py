"""What a command could not tell is never zero, no or safe: with each node that it may ask silent in turn, a command gives the verdict that it
gives with all of them up, or exits with an error.

The metadata nodes restart after each storage node has stopped, so the registry has no last word of that node either.
"""

import json
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from typing import Any

from rig import Cluster, given, promise, within

DRAINED, FILES = "east-storage-4", [f"/file-{number}" for number in range(6)]
SHAPE = ("--regions", 1, "--meta-nodes", 2, "--replicas", 1, "--storage-nodes", 4, "--disks", 1, "--shards", 4)

with Cluster(*SHAPE, "--keep-erased", "1h", "--repair-grace", "1h") as c:
    for file in FILES:
        c.run("mkdir", f"/of{file[1:]}")
        c.run("put", "-", f"/of{file[1:]}{file}", data=os.urandom(20_000))
        c.run("mv", f"/of{file[1:]}{file}", file)
    given(b"--drop-kept" in c.attempt("admin", "drain", DRAINED).stderr, "the drained node keeps nothing")
    numbers = count()

    def verdict(words: list[object], essence: Callable[[Any], object] | None, timeout: str) -> object:
        """What the command has said, or `None` for an error."""
        words = [c.root / f"backup-{next(numbers)}" if it == "NEW" else it for it in words]
        done = c.attempt(*words, "--timeout", timeout, *["--json"] * bool(essence))
        return None if done.returncode else essence(json.loads(done.stdout)) if essence else "yes"

    commands: list[tuple[list[object], Callable[[Any], object] | None]] = [
        (["admin", "remove", DRAINED], None),
        (["admin", "drain", DRAINED], None),
        (["stat", *FILES], lambda said: [it.get("regions") for it in said]),
        (["backup", "create", "NEW"], lambda said: (said["regions"], said["files"], said["unprotected"])),
    ]
    due = [verdict(*it, "30s") for it in commands]
    given(due[:2] == [None, None] and None not in due[2:], f"with all nodes up the verdicts are {due}")
    # It may pass only while every node answers.
    commands.append((["admin", "wait-healthy"], None))
    due.append(None)

    metadata = [it["name"] for it in c.nodes() if "meta" in it["name"]]
    for node in [it["name"] for it in c.nodes()]:
        c.kill(node)
        if node not in metadata:
            c.kill(*metadata)
            c.start(*metadata)
        with ThreadPoolExecutor(len(commands)) as pool:
            asked = [pool.submit(verdict, *it, "4s") for it in commands[:1] + commands[2:]]
            # `drain` waits for as long as it cannot tell, so it is asked only where that ends.
            asked.insert(1, pool.submit(verdict if node == DRAINED else lambda *_: None, *commands[1], "4s"))
        for (words, _), owed, said in zip(commands, due, (it.result() for it in asked), strict=True):
            promise(said in (owed, None), f"without {node}, {words} says {said}, and not {owed}")
        c.start(node)
        given(within(60, lambda: verdict(*commands[2], "4s") == due[2]), f"{node} did not come back")
