"""Rounds of files that share stored bytes: hard links, and copies by every client."""

import os
import time
from urllib.parse import quote

from clients import Client, Command, Failed, Process, Python, now
from contents import patch, sized, write_whole
from gateways import INTRUDER, S3
from rounds import Round, arrived, need, story


def link(client: Client, path: str, to: str, **fields: object) -> dict:
    if isinstance(client, Command):
        return client.change("link", path, "ln", client.full(path), client.full(to), to=to, **fields)
    return client.change("link", path, "link", client.local(path), client.local(to), to=to, **fields)


def count_names(client: Process, path: str) -> dict:
    with client.call("names", path) as call:
        call["value"] = client.sys("count_names", client.local(path))
    return call


@story
def linked(r: Round) -> None:
    """All regions give `f` further names and take them away, among its appenders. In the end only a link is left."""
    witness, piece = r.set_up(), sized(r, 50_000)
    need(witness.replace("f", piece))
    clients = r.processes(4) + r.commands(None) + r.pythons(None)
    for client in [witness, *clients]:
        client.marks["may_meet_a_link"] = True

    def step(client: Client) -> dict:
        name, other = r.random.sample("gh", 2)
        moves = [lambda: client.remove(name)] * 4 + [lambda: client.read(name), lambda: client.read("f")]
        if not isinstance(client, Command):
            moves += [lambda: client.append("f", r.piece(2000))] * 3
        if not isinstance(client, Python):
            moves += [lambda: link(client, "f", name)] * 2 + [lambda: client.rename(name, other)]
        if isinstance(client, Process):
            moves += [lambda: count_names(client, "f")] * 2
        else:
            moves += [lambda: client.replace(name, r.piece(20_000))]
        return r.random.choice(moves)()

    r.together(clients, step, 8, 0.2)
    r.together(r.processes(4) + r.commands(None), lambda client: link(client, "f", "last"), 1)
    stranger = r.process(r.mounts[0]).become(INTRUDER, 0o644)
    witness.sys("chmod", witness.local(""), 0o777)
    link(stranger, "f", "stolen", forbidden=["V3", "stranger-links-a-file"])
    clients[0].sys("chmod", clients[0].local("f"), 0o640)
    first, last = (witness.sys("identity", witness.local(name)) for name in ("f", "last"))
    r.record.saw("linked-names-differ", "V2", value=last, due=[*first[:3], 0o100640])
    for name in "fgh":
        witness.remove(name)
    count_names(witness, "last"), witness.append("last", r.piece(2000)), witness.read("last")


def copy(client: Client, source: str, path: str, held: list[str]) -> dict:
    """Nobody changes the `source` meanwhile, so this is a save of the pieces that it `held`."""
    with client.call("replace", path, pieces=held, how="copy") as call:
        if isinstance(client, Command):
            client.run("cp", client.full(source), client.full(path))
        elif isinstance(client, Python):
            client.sys("python", "cp_file", client.full(path), client.full(source))
        elif isinstance(client, S3):
            client.request(call, "PUT", client.full(path), None, {"x-amz-copy-source": quote(client.full(source))})
        else:
            try:
                original = client.open(source, os.O_RDONLY)
                fd = client.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
                while client.sys("copy_file_range", original, fd, 1 << 30):
                    pass
            except Failed:
                client.leave()
                raise
            call["opened"], call["t0"] = call["t0"], now()
            client.attempt("close", original), client.sys("close", fd)
    return call


@story
def copied(r: Round) -> None:
    """A file is copied, changed and replaced by its copy, over and over. A few copies stay, and outlive all originals."""
    witness, (writer,) = r.set_up(), r.processes(1)
    sizes = r.random.choice([[600_000] * 8, [30_000] * 4, [30_000] * 4, [2000]])
    held = need(write_whole(writer, [sized(r, size) for size in sizes]))["pieces"]
    for turn in range(4):
        client = r.random.choice([*r.processes(3)[1:], *r.commands(None), *r.pythons(None), r.s3()])
        need(r.commands(client.region)[0].sync())
        need(copy(client, "f", f"copy{turn}", held))
        arrived(writer, "f", held)
        need(r.random.choice([lambda: patch(r, writer), lambda: writer.append("f", r.piece(150_000))])())
        r.commands(None)[0].read(f"copy{turn}")
        if turn % 2:
            need(witness.rename(f"copy{turn}", "f"))
        held = need(witness.read("f"))["value"]
        time.sleep(r.random.choice([0, 0, 3]))
    witness.remove("f")
