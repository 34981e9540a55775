"""Creates and truncations from outside the primary, which race with what the primary does."""

import os
import time

from clients import Failed, Process, now
from rounds import Round, arrived, need, story


@story
def afar(r: Round) -> None:
    """Mounts outside the primary create files in a directory that is being moved away and made anew, and begin one log.

    A file goes with its directory from some moment between its open and its close. So the whole is one call, and
    nobody looks until all are over.
    """
    mover = r.set_up(["d", "d/in"], ["d/in/ready"])
    creators = [r.process(mount) for mount in r.mounts if mount.region != "east"]
    for client in creators:
        arrived(client, "d/in/ready")

    def save(client: Process, op: str, path: str, flag: int) -> dict:
        with client.call(op, path, pieces=[r.piece(60_000)], creates=True) as call:
            fd = client.open(path, os.O_WRONLY | os.O_CREAT | flag)
            time.sleep(r.random.choice([0, 0, 0.05, 0.3]))
            try:
                client.put(fd, call["pieces"])
            except Failed:
                if op == "append":  # a stream is saved when its writer is killed
                    with client.call(op, path, pieces=[], creates=True, end="maybe") as empty:
                        empty["t0"] = call["t0"]
                raise
            client.sys("close", fd)
        return call

    def step(client: Process) -> dict:
        number = next(r.record.numbers)
        if client is not mover:
            return save(client, "replace", f"{r.random.choice(['d', 'd', 'd/in'])}/n{number}", os.O_TRUNC)
        moved = client.rename("d", f"e{number}")
        time.sleep(r.random.choice([0, 0, 0.1]))
        return client.mkdir("d") if moved["end"] == "ok" else moved

    r.together([mover, *creators], step, 3, 0.3)
    r.together(creators, lambda client: save(client, "append", "log", os.O_APPEND), 1)
    r.commands("east")[0].tree()
    mover.read("log")


@story
def outrun(r: Round) -> None:
    """The primary makes a file and appends to it. At once a mount whose region may show the name as free truncates it.

    It does so as a private file, or as `job > f 2>&1` does. Either way none of the earlier bytes stay.
    """
    maker = r.set_up(files=["ready"])
    writer = r.process(next(mount for mount in r.mounts if mount.region != "east"))
    arrived(writer, "ready")
    need(maker.replace("f", r.piece(1000))), need(maker.append("f", r.piece(1000)))
    if r.random.random() < 0.5:
        writer.replace("f", r.piece(60_000))
    else:
        with writer.call("replace", "f", pieces=[r.piece(1000)], how="2>&1") as call:
            fd = writer.open("f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            call.update(opened=call["t0"], truncated=now())
            writer.sys("dup2", fd, 2)
            ends = [writer.attempt(*step) for step in (("close", fd), ("put", 2, call["pieces"]), ("close", 2))]
            if ends[1] != "ok":
                call.update(pieces=[], end="maybe")  # the truncation is all that there is
            if "ESTALE" in ends or ends[1] == "ok":
                call.update(end="ESTALE" if "ESTALE" in ends else ends[2], said="close")
    maker.read("f")
