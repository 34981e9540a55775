"""Snapshots. In a round's record its snapshot has the path `@`, and the model copies the source there in one step."""

import time
from typing import Any

from clients import Command, Process
from model import FROZEN
from rounds import REGIONS, Round, need, story


def freeze(r: Round, command: Command, source: str) -> dict:
    r.world.frozen.add(r.name)
    return command.change("snapshot", source, "snapshot", "create", command.full(source), r.name, to=FROZEN)


def read_all(command: Command, **fields: Any) -> bool:
    """Lists the round's snapshot and reads each file. Whether none of that said "retry"."""
    with command.call("tree", FROZEN, **fields) as call:
        call["value"] = [[f"{FROZEN}/{path}", *rest] for path, *rest in command.entries(FROZEN, "-R")]
    reads = [command.read(path, **fields) for path, kind, _ in call.get("value", ()) if kind == "file"]
    return all(it["end"] != "EAGAIN" for it in [call, *reads])


@story
def frozen(r: Round) -> None:
    """A snapshot is made while files are saved and moved in, out and about. Then its source is emptied."""
    names = ["s/a/x", "s/b/x", "s/x", "x"]
    witness = r.set_up(["s", "s/a", "s/b", "s/a/d"], ["s/a/x", "s/x", "s/a/d/f", "s/log"])
    (maker,), (carrier, *writers), homes = r.commands(None, stalls=True), r.processes(4), ["s/a/d", "s/b/d", "d"]

    def step(client: Process) -> dict:
        if client is carrier:
            homes.append(homes.pop(0))
            return client.rename(homes[-1], homes[0])
        path, other = r.random.sample(names, 2)
        moves = [lambda: client.rename(path, other)] * 2 + [lambda: client.replace(path, r.piece())]
        return r.random.choice([*moves, lambda: client.append("s/log", r.piece(60_000))])()

    carrier.read(f"{FROZEN}/log")  # a mount must not keep this absence
    changing = r.world.spawn(r.together, [carrier, *writers], step, 8, 0.15)
    time.sleep(r.random.uniform(0, 0.5))
    made = freeze(r, maker, "s")
    changing.join()
    read_all(maker)
    need(made)
    for path in [*names, "s/log", f"{homes[0]}/f"]:
        witness.remove(path)
    log = f"{FROZEN}/log"
    maker.change("tamper", log, "rm", maker.full(log), forbidden=["N1", "snapshot-written"])
    time.sleep(r.random.choice([0, 0, 10]))
    carrier.change("tamper", log, "unlink", carrier.local(log), forbidden=["N8", "snapshot-written"])
    for client in [carrier, *r.pythons(None)]:
        client.list(FROZEN), client.read(log), client.read(f"{FROZEN}/a/x")
    for command in r.commands(*REGIONS):
        read_all(command)
    if r.random.random() < 0.3:
        r.commands(None)[0].change("thaw", FROZEN, "snapshot", "delete", r.name)
        read_all(*r.commands("east"))
        freeze(r, *r.commands(None), "s")
