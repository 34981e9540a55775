"""Files that are patched, that are larger than their mount's spool, and that are read through a cache on local disk."""

import contextlib
import os
import shutil
import time

import pieces
from clients import Failed, Process, now
from rounds import Round, arrived, need, story
from snapshots import freeze, read_all

SPOOL_BYTES = 8 << 20
CACHE_SIZE = "64MiB"


def sized(r: Round, size: int) -> str:
    return f"p{next(r.record.numbers)}:{size}"


def write_whole(writer: Process, written: list[str], pause: float = 0) -> dict:
    with writer.call("replace", "f", pieces=written) as call:
        fd = writer.open("f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        for piece in written:
            writer.put(fd, [piece])
            time.sleep(pause)
        call["opened"], call["t0"] = call["t0"], now()
        writer.sys("close", fd)
    return call


def patch(r: Round, client: Process) -> dict:
    """Overwrites a few pieces in place, and may cut the last one off, or add one."""
    with client.call("update", "f", follows=[], pieces=[], end="killed") as call:
        try:
            fd = client.open("f", os.O_RDWR)
            call["follows"] = client.sys("slurp", fd)
            new = call["pieces"] = list(call["follows"])
            if len(new) > 3 and r.random.random() < 0.3:
                new.pop()
                client.sys("ftruncate", fd, sum(map(pieces.size, new)))
            places = r.random.sample(range(len(new)), min(len(new), r.random.randint(1, 3)))
            if r.random.random() < 0.3:
                places.append(len(new))
                new.append(r.piece(150_000))
            for place in places:
                new[place] = sized(r, pieces.size(new[place]))
                client.sys("lseek", fd, sum(map(pieces.size, new[:place])), 0)
                client.put(fd, [new[place]])
        except Failed:
            client.leave()
            raise
        client.sys("close", fd)
        call["end"] = "ok"
    return call


@story
def patched(r: Round) -> None:
    """Mounts of any region change parts of a large file, in turn and at once. It outlives the versions it draws on."""
    witness = r.set_up()
    sizes = [r.random.randint(300_000, 500_000) for _ in range(16)] + [r.random.randint(40, 9000) for _ in range(24)]
    written = [sized(r, size) for size in r.random.sample(sizes, len(sizes))]
    writers = r.processes(3)
    writers[0].mode = r.random.choice([0o644, 0o600])
    need(write_whole(writers[0], written))
    for turn in range(6):
        r.together(r.random.sample(writers, r.random.choice([1, 1, 2])), lambda client: patch(r, client), 1)
        r.random.choice([witness, *r.commands(None)]).read("f")
        if turn == 2 and r.random.random() < 0.4:
            freeze(r, *r.commands(None), "")
        time.sleep(r.random.choice([0.2, 0.2, 3]))
    time.sleep(5)
    for client in r.commands(None) + r.pythons(None):
        client.read("f")
    read_all(*r.commands(None))


@story
def unspooled(r: Round) -> None:
    """A file of several times its mount's spool is written in order."""
    r.set_up(files=["ready"])
    writer = r.process(r.world.cramped_mount)
    writer.marks = {"cramped": True}
    arrived(writer, "ready")
    write_whole(writer, [sized(r, r.random.randint(3_000_000, 4_000_000)) for _ in range(10)], r.random.uniform(0, 1))
    r.together(r.processes(1) + r.commands(None), lambda client: client.read("f"), 1)
    time.sleep(10)


def damage_cache(r: Round) -> None:
    how = r.random.choice(["flip"] * 8 + ["cut", "remove"])
    r.record.add("step", t0=now(), did=f"damage {how} cache")
    if how == "remove":
        return shutil.rmtree(r.world.cache / "0", ignore_errors=True)
    with contextlib.suppress(FileNotFoundError), open(r.world.cache / "0/contents", "r+b", buffering=0) as file:
        size = max(1, file.seek(0, os.SEEK_END))
        for _ in range(200 if how == "flip" else 1):
            file.seek(r.random.randrange(size))
            file.write(r.random.randbytes(4)) if how == "flip" else file.truncate()


@story
def cached(r: Round) -> None:
    """Mounts of two regions and a command share one small cache, which gets damaged. They read each version twice."""
    r.set_up()
    (writer,), readers = r.processes(1), [r.process(mount) for mount in r.world.caching_mounts]
    need(write_whole(writer, [sized(r, r.random.randint(2000, 400_000)) for _ in range(4)]))
    moves = [lambda: patch(r, writer), lambda: writer.append("f", r.piece())] * 2
    for _ in range(5):
        r.together(readers, lambda client: client.read("f"), 2)
        if r.random.random() < 0.1:
            damage_cache(r)
            r.together(readers, lambda client: client.read("f"), 1)
        r.commands(None)[0].read("f", "--cache-dir", r.world.cache, "--cache-size", CACHE_SIZE)
        need(r.random.choice([*moves, lambda: writer.replace("f", sized(r, 300_000))])())
