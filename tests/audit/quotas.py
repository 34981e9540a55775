"""A round in which all kinds of client race to fill a directory that has a quota."""

import json

from clients import Client, Command, Process
from contents import sized
from gateways import S3
from model import DEFINITE, NO_EFFECT
from rig import within
from rounds import Round, need, story
from sharing import copy, link

MAX_BYTES, MAX_FILES = 400_000, 8


@story
def rationed(r: Round) -> None:
    """Files are saved, copied, linked and moved into `q` until it is full. Then it is emptied, and takes a large one.

    That purges files which share their bytes with others outside `q`.
    """
    witness, (root,), piece = r.set_up(["q"]), r.commands("east"), sized(r, 60_000)
    need(witness.replace("f", piece))
    need(root.change("quota", "q", "quota", "set", root.full("q"), f"--bytes={MAX_BYTES}", f"--files={MAX_FILES}"))
    for command in r.commands("west", "north"):
        need(command.sync())
    clients = r.processes(3) + r.commands(None) + r.pythons(None) + [r.s3()]
    for client in [root, *clients]:
        client.marks["quota"] = [MAX_BYTES, MAX_FILES]
    ends = set()

    def move_in(client: Client, name: str, new: str) -> dict:
        made = client.replace(name, new)
        return client.rename(name, f"q/{name}") if made["end"] == "ok" else made

    def step(client: Client) -> dict | None:
        name, new = f"n{next(r.record.numbers)}", sized(r, r.random.choice([500, 30_000, 110_000]))
        moves = [lambda: client.replace(f"q/{name}", new)] * 2 + [lambda: copy(client, "f", f"q/{name}", [piece])]
        if not isinstance(client, S3):
            moves.append(lambda: move_in(client, name, new))
        if isinstance(client, Process | Command):
            moves.append(lambda: link(client, "f", f"q/{name}"))
        call = r.random.choice(moves)()
        ends.add(call["end"])
        return None if call["end"] == "EDQUOT" else call

    def usage() -> list[int]:
        (it,) = [it for it in json.loads(root.run("quota", "list", "--json")) if it["path"] == root.full("q")]
        return [it["bytes"] - it["history_bytes"], it["files"]]

    r.together(clients, step, 3)
    files = {path: size for path, _, size in need(root.tree())["value"] if path.startswith("q/")}
    if ends <= DEFINITE | NO_EFFECT | {"ok"}:
        due = [sum(files.values()), len(files)]
        within(30, lambda: usage() == due)
        r.record.saw("usage-is-wrong", "W3", value=usage(), due=due, of=r.name)
    for path in sorted(files, key=files.get)[-2:]:
        copy(root, path, path.replace("q/", "copy-of-"), need(witness.read(path))["value"])
    for path in files:
        need(witness.remove(path))
    root.marks["has_room"] = ends <= DEFINITE | NO_EFFECT | {"ok"}
    need(root.change("sync", "", "sync", "--contents", root.full("")))
    root.create("q/large", sized(r, MAX_BYTES // 2))
    root.run("quota", "remove", root.full("q"))
    witness.read("f")
