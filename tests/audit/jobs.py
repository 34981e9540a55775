"""Rounds of jobs that are interrupted, slow, or in each other's way."""
import os, subprocess, threading, time

import pieces
from clients import Command, Process, now
from rig import BINARY, within
from rounds import REGIONS, GivenUp, arrived, counter, need, story


@story
def rotated(r):
    """Three mounts append to a log without pause, while a fourth empties it or writes it anew."""
    witness, done = r.set_up(files=["f"]), threading.Event()
    truncator, *appenders = r.processes(4)
    for client in truncator, *appenders:
        arrived(client, "f")

    def step(client):
        if client is not truncator:
            return {"end": "given up"} if done.is_set() else client.append("f", r.piece(200))
        time.sleep(0.4)
        with client.call("replace", "f", pieces=r.random.choice([[], [r.piece(60_000)]])) as call:
            fd = client.open("f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            call["truncated"] = now()
            client.put(fd, call["pieces"])
            time.sleep(r.random.choice([0, 0.3]))
            call["opened"], call["t0"] = call["t0"], now()
            client.sys("close", fd)
        done.set()
        return {"end": "given up"}

    r.together([truncator, *appenders], step, 60, 0)
    witness.read("f")


@story
def trimmed(r):
    """Three mounts append to a log, for a moment or without pause. A process on one of them or on a fourth empties, shortens or extends it by `ftruncate`."""
    witness, head, done, held = r.set_up(), [r.piece(20_000), r.piece(20_000)], threading.Event(), {}
    need(witness.replace("f", head[0])), need(witness.append("f", head[1]))
    appenders, trimmer, until = r.processes(3), r.process(r.random.choice(r.mounts[2:4])), now() + r.random.choice([1, 1.5, 60])
    for client in trimmer, *appenders:
        arrived(client, "f", head)

    def save(client, call, how, fd):
        """Unless the file is of no more use, another save may take along what this one could not."""
        end = client.attempt(how, fd)
        call.update(end=end if end in ("ok", "ESTALE") else "maybe", said=f"{how}: {end}")

    def append(client):
        with client.call("append", "f", pieces=[r.piece(200)]) as call:
            held[client] = held.get(client) or client.open("f", os.O_WRONLY | os.O_APPEND)
            client.put(held[client], call["pieces"])
            save(client, call, "fsync", held[client]) if r.random.random() < 0.7 else save(client, call, "close", held.pop(client))
        return call if call["end"] == "ok" else {"end": "given up"}

    def trim(client):
        time.sleep(0.4)
        how, flags = r.random.choice([("append", os.O_WRONLY | os.O_APPEND)] * 2 + [("update", os.O_RDWR)])
        keeps, length = r.random.choice([([], 0), (head[:1], pieces.size(head[0])), (head, 200_000)])
        with client.call("trim", "f", how=f"{how} to {length}", keeps=keeps, length=length, pieces=[r.piece(200)] * (how == "append") * r.random.randrange(2)) as call:
            fd = client.open("f", flags)
            time.sleep(r.random.choice([0, 0.3, 1.5]))
            call["asked"] = now()
            client.sys("ftruncate", fd, length)
            call["truncated"] = now()
            client.put(fd, call["pieces"])
            time.sleep(r.random.choice([0, 0.3]))
            save(client, call, "close", fd)
        if "truncated" in call and call["said"] == "put":
            call["end"] = "maybe"
        time.sleep(0.3)
        done.set()
        return {"end": "given up"}

    r.together([trimmer, *appenders], lambda client: trim(client) if client is trimmer else {"end": "given up"} if done.is_set() or now() > until else append(client), 60)
    witness.read("f")


@story
def last_words(r):
    """A process is killed right after it has written to its standard error, which was redirected without O_APPEND."""
    witness, (writer,) = r.set_up(files=["f"]), r.processes(1)
    arrived(writer, "f")
    fd = writer.open("f", os.O_WRONLY)
    writer.sys("lseek", fd, 0, os.SEEK_END), writer.sys("dup2", fd, 2), writer.sys("close", fd)
    with writer.call("append", "f", pieces=[r.piece(1000)], end="unheard", stream=True) as call:
        writer.put(2, call["pieces"])
        writer.leave()
        within(10, lambda: call["pieces"][0] in witness.read("f").get("value", ()))
    witness.read("f")


@story
def identical(r):
    """A user's file is appended to and updated on several mounts. All of them show one inode number, owner and mode throughout."""
    maker = r.set_up(files=["f"])
    maker.sys("chown", maker.local("f"), 1001, 1002), maker.sys("chmod", maker.local("f"), 0o640)
    due = maker.sys("identity", maker.local("f"))
    for client in r.processes(3):
        need(r.commands(client.region)[0].sync())
        old = need(client.read("f"))["value"]
        if r.random.random() < 0.5:
            need(client.append("f", r.piece(20_000)))
        else:
            with client.call("update", "f", follows=old, pieces=[f"p{next(r.record.numbers)}:{pieces.size(old[0])}", *old[1:]]) as call:
                fd = client.open("f", os.O_WRONLY)
                client.put(fd, call["pieces"][:1])
                client.sys("close", fd)
            need(call)
        for looker in client, maker:
            r.record.saw("file-changes-its-identity", "M4", value=looker.sys("identity", looker.local("f")), due=due, round=r.name, client=looker.name)


@story
def occupied(r):
    """A directory's only file is unsaved when another client removes the directory, or moves another onto it."""
    witness = r.set_up(["d", "e"], ["ready"])
    (writer,), evictor = r.processes(1), r.random.choice([r.process(r.mounts[0]), r.process(r.mounts[1]), *r.commands(None)])
    flag, pause = r.random.choice([(os.O_TRUNC, 0), (os.O_TRUNC, 0), (os.O_EXCL, 0), (os.O_TRUNC, 3)])
    arrived(writer, "ready"), arrived(evictor, "ready")
    with writer.call("create", "d/f", pieces=[r.piece()]) as call:
        fd = writer.open("d/f", os.O_WRONLY | os.O_CREAT | flag)
        writer.put(fd, call["pieces"])
        evictor.marks = {"occupied_since": call["t0"], "occupant": writer.name}
        time.sleep(pause)
        evictor.rename("e", "d") if isinstance(evictor, Process) and r.random.random() < 0.4 else evictor.rmdir("d")
        call["created"], call["t0"] = call["t0"], now()
        writer.sys("close", fd)
    witness.read("d/f")


@story
def resumed(r):
    """`rm -r` is killed halfway, and later run again, as a command or on a mount. `restore` brings back what both runs took."""
    directories = ["d" + "/d" * depth for depth in range(5)]
    files = [f"{directory}/{name}" for directory in directories for name in "az"]
    witness = r.set_up(directories, files)
    (looker,), (restorer,) = r.commands("east"), r.commands(None)
    need(looker.tree())

    def start_removal(mount):
        (command,) = r.commands(mount.region)
        need(command.sync())
        words = r.random.choice([[BINARY, "rm", "-r", command.full("d")], ["rm", "-r", r.process(mount).local("d")]])
        return subprocess.Popen(words, env=r.cluster.env(mount.region), stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    with looker.call("sweep", "d", end="killed") as call:
        first = start_removal(next(mount for mount in r.mounts if mount.region != "east"))
        call["how"] = "mount" if first.args[0] == "rm" else "command"
        try:
            while first.poll() is None and all(witness.attempt("describe", witness.local(path)) == "ok" for path in (files[0], files[-1])):
                time.sleep(0.01)
        finally:
            first.kill(), first.wait()
    time.sleep(r.random.choice([1, 35]))
    need(looker.tree())
    with looker.call("sweep", "d") as call:
        call["end"] = "ok" if start_removal(r.mounts[-1]).wait() == 0 else "maybe"
    if witness.stat("d")["end"] != "ENOENT":
        raise GivenUp
    need(restorer.sync()), need(restorer.restore("d"))
    looker.tree()


@story
def outlasted(r):
    """Mounts and Python keep a file open, unread, for several retention periods after it has been replaced or removed."""
    witness = r.set_up()
    need(witness.replace("f", f"p{next(r.record.numbers)}:{r.random.choice([5000, 200_000, 3_000_000])}"))
    readers = r.processes(3) + r.pythons(None)
    opened = threading.Barrier(len(readers) + 1)

    def step(client):
        if client is witness:
            opened.wait()
            return client.replace("f", r.piece()) if r.random.random() < 0.5 else client.remove("f")
        with client.call("read", "f") as call:
            try:
                fd = client.open("f", os.O_RDONLY) if isinstance(client, Process) else client.sys("python", "keep", client.full("f"))
            finally:
                call["t1"] = now()
                opened.wait()
            time.sleep(4 * r.world.retention + 5)
            call["read_from"] = now()
            try:
                call["value"] = client.sys("slurp", fd) if isinstance(client, Process) else client.sys("python", "read_kept")
            finally:
                call["read_until"] = now()

    time.sleep(0.5)
    r.together([witness, *readers], step, 1)


def overtakings(r, mover, client):
    """Pairs of a change in the primary, and a write by `client` that would end otherwise without that change."""
    client.marks["overtaken"], create, fresh = True, client.replace if isinstance(client, Process) else client.create, r.piece()
    below = [lambda: client.remove("d/f"), lambda: client.mkdir("d/n"), lambda: create("d/n", r.piece()), lambda: client.replace("d/f", r.piece())]
    below += [lambda: client.rename("g", "d/g"), lambda: client.rename("d/f", "h")]
    pairs = [(lambda: mover.remove("taken"), write) for write in (lambda: create("taken", r.piece()), lambda: client.mkdir("taken"))]
    if isinstance(client, Command):
        below += [lambda: client.several(["rm", "-rf", client.full("d")], [("remove", "d/f", {}), ("rmdir", "d", {})])] * 2
    if isinstance(client, (Command, Process)):
        pairs += [(lambda: mover.remove("full/f"), lambda: client.rmdir("full"))]
    else:
        pairs += [(lambda: mover.remove("taken"), lambda: client.ask("mkdir", "taken", "makedirs"))]
        pairs += [(lambda: mover.rename("full", "d"), lambda: client.ask("mkdir", "full", "makedirs"))]
        pairs += [(lambda: mover.rename("full", "d"), lambda: client.ask("mkdir", "full", "mapper", how="mapper"))]
        pairs += [(lambda: mover.rename("full", "d"), lambda: client.ask("exists", "d", "mapper", how="mapper", fresh=True))]
        for source in "g", "new":
            copy = lambda source=source: client.ask("replace", "copy", "cp_file", client.full(source), how="cp_file", pieces=[fresh])
            pairs += [(lambda source=source: mover.replace(source, fresh), copy)]
    return pairs + [(lambda: mover.rename("stage", "d"), write) for write in below]


OVERTAKEN, MOST_OVERTAKINGS = (["stage", "full"], ["stage/f", "full/f", "g", "taken"]), 14


@story
def overtaken(r):
    """The primary changes a name. As soon as that has returned, a client elsewhere makes a write that its region's past would refuse."""
    mover, region = r.set_up(*OVERTAKEN), r.random.choice(REGIONS[1:])
    client = r.random.choice(r.commands(region) + r.pythons(region) + [r.process(next(mount for mount in r.mounts if mount.region == region))])
    arrived(client, "taken")
    change, write = r.random.choice(overtakings(r, mover, client))
    need(change()), write()
    r.commands("east")[0].tree()


@story
def unseen(r):
    """As `overtaken`, on a mount that does not look at its callers' system calls. Its no may lag, but not after a `sync`, and changes nothing."""
    mover, client = r.set_up(files=["taken"]), r.process(r.world.unseeing_mount)
    arrived(client, "taken")
    pairs = [(lambda: mover.remove("taken"), lambda: client.mkdir("taken")), (lambda: mover.rename("taken", "new"), lambda: client.remove("new"))]
    change, write = r.random.choice(pairs)
    need(change())
    if r.random.random() < 0.5:
        r.commands(client.region)[0].sync()
    write()
    r.commands("east")[0].tree()


@story
def local(r):
    """On mounts with `--locks local`, one mount's processes take turns under a lock, or two mounts open one name with O_EXCL before either closes."""
    if r.random.random() < 0.5:
        r.mounts = [r.random.choice(r.world.local_mounts)] * 3 + r.mounts
        return counter(r)
    witness, opened = r.set_up(), threading.Barrier(len(r.world.local_mounts))

    def step(client):
        with client.call("create", "f", pieces=[r.piece()]) as call:
            try:
                fd = client.open("f", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
                client.put(fd, call["pieces"])
            finally:
                opened.wait()
            client.sys("close", fd)

    r.together([r.process(mount) for mount in r.world.local_mounts], step, 1)
    witness.read("f")
