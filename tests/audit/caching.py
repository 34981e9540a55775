"""Mounts with `--cache`, where a name may lead where it led that long ago, and with `--cache-all`."""

import os
import time
from fcntl import LOCK_EX

from clients import Process
from gateways import INTRUDER, OWNER
from jobs import OVERTAKEN, overtakings
from rounds import KINDS, Round, arrived, need, story

CACHE_SECONDS = 2


def guarded(r: Round) -> None:
    """Processes look at a file, take a lock that stands for it, and then read it and write it anew."""
    witness, by_mkdir = r.set_up(["d"], ["d/f", "lock"]), r.random.random() < 0.5

    def step(client: Process) -> dict:
        client.list("d"), client.read("d/f"), client.stat("d/f")
        for tries in range(40 * by_mkdir):
            if (taken := client.mkdir("turn"))["end"] == "ok":
                break
            if taken["end"] != "EEXIST" or tries == 39:
                return {"end": "given up"}
            time.sleep(0.2)
        with client.call("read", "d/f", fresh=True) as read:
            if not by_mkdir:
                client.sys("flock", client.open("lock", os.O_RDWR), LOCK_EX)
            read["value"] = client.sys("slurp", client.open("d/f", os.O_RDONLY))
        path = r.random.choice(["d/f", "d/new"])
        last = client.replace(path, r.piece(60_000))
        if path != "d/f" and last["end"] == "ok":
            last = client.rename(path, "d/f")
        if by_mkdir:
            client.rmdir("turn")
        client.leave()
        return last

    r.together(r.processes(3), step, 4)
    witness.read("d/f")


def misled(r: Round) -> None:
    """As `overtaken`, by a mount that has just looked at every name. No path of these writes passes a directory that has moved."""
    mover, (client,) = r.set_up(*OVERTAKEN), r.processes(1)
    arrived(client, "taken")
    for path in [*OVERTAKEN[1], "d", "d/f"]:
        client.attempt("describe", client.local(path)), client.attempt("listdir", client.local(os.path.dirname(path)))
    change, write = r.random.choice(overtakings(r, mover, client))
    need(change()), write()
    r.commands("east")[0].tree()


def shadowed(r: Round) -> None:
    """A stranger asks for the names in a closed directory, while its owner keeps them in the kernel."""
    maker = r.set_up(["closed", "closed/open"], ["closed/f", "closed/open/f"])
    maker.sys("chown", maker.local("closed"), OWNER, OWNER), maker.sys("chmod", maker.local("closed"), 0o700)
    owner, stranger = (r.process(r.mounts[0]).become(user, 0o644) for user in (OWNER, INTRUDER))
    need(r.commands(owner.region)[0].sync())

    def step(client: Process) -> dict:
        path = r.random.choice(["closed/f", "closed/open/f"])
        if client is owner:
            return client.stat(path)
        return client.change("pry", path, "describe", client.local(path), forbidden=["R9", "closed-directory-passed"])

    for _ in range(20):
        need(step(owner)), step(stranger)


def shelved(r: Round) -> None:
    """Readers on a read-only mount that keeps everything look at names that another mount keeps changing."""
    writer, readers = r.set_up(["d"], ["d/f"]), [r.process(r.world.shelf_mount) for _ in range(2)]
    for reader in readers:
        reader.marks = {"keeps_all": True}

    def step(client: Process) -> dict:
        path, other = r.random.sample(["d/f", "d/g"], 2)
        if client is writer:
            return client.rename(path, other) if r.random.random() < 0.5 else client.replace(path, r.piece(60_000))
        return client.list("d") if r.random.random() < 0.3 else r.random.choice([client.read, client.stat])(path)

    r.together([writer, *readers], step, 8, 1)


# In these the directories on each path stay where they are.
BORROWED = "race race crowd emptied emptied counter locked_read versions claim".split()


@story
def kept(r: Round) -> None:
    """Plays another round, with its first processes on the mounts that cache."""
    r.mounts = r.random.sample(r.world.stale_mounts, len(r.world.stale_mounts)) + r.mounts
    r.random.choice([guarded, guarded, misled, misled, shadowed, shelved, *map(KINDS.get, BORROWED)])(r)
