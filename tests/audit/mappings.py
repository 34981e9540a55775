"""Rounds of shared mappings: updates through one, and SQLite's WAL mode."""

import os
import time

import pieces
from clients import Process, now
from contents import sized, write_whole
from programs import DATABASE, insert, look, make_database
from rounds import Round, arrived, need, story


def update(r: Round, client: Process, how: str) -> dict:
    """Overwrites two pieces through a mapping. `how` says what ends that."""
    with client.call("update", "f", follows=[], pieces=[], end="killed", how=how, mapped=True) as call:
        try:
            fd = client.open("f", os.O_RDWR)
            client.sys("map_shared", fd)
            asked, call["follows"] = now(), client.sys("read_mapped", fd)
            new = call["pieces"] = list(call["follows"])
            with client.call("mapping", "f", asked=asked):
                for place in r.random.sample(range(len(new)), min(2, len(new))):
                    new[place] = sized(r, pieces.size(new[place]))
                    client.sys("put_mapped", fd, sum(map(pieces.size, new[:place])), new[place])
                time.sleep(r.random.choice([0, 0.3]))
            if how != "kill":
                client.sys(how, fd)
            call["end"] = "killed" if how == "kill" else "ok"
        finally:
            client.leave()
    return call


@story
def mapped(r: Round) -> None:
    """Strangers on three mounts, two on one of them, update a file through mappings, at once and then in turn."""
    witness, clients = r.set_up(), r.processes(3) + r.processes(1)
    most = r.random.choice([9000, 9000, 150_000, 1_500_000])
    written = need(write_whole(witness, [sized(r, r.random.randint(40, most)) for _ in range(8)]))["pieces"]
    for client in clients:
        arrived(client, "f", written)

    def step(client: Process) -> dict | None:
        call = update(r, client, r.random.choice(["msync", "msync", "close", "close", "kill"]))
        r.commands(None)[0].read("f")
        return None if call["end"] in ("killed", "EBUSY", "SIGBUS") else call

    r.together(clients, step, 3, 1)
    for client in clients[:2]:
        time.sleep(3)
        r.together([client], step, 1)
    witness.read("f")


@story
def wal(r: Round) -> None:
    """As `sqlite`, in WAL mode. That is for one process at a time, so each hangs up after its transaction."""
    maker, clients = make_database(r, "pragma journal_mode = wal"), r.processes(3) + r.processes(1)
    for command in r.commands("west", "north"):
        need(command.sync())

    def step(client: Process) -> None:
        how, path = r.random.choice(["commit", "commit", "commit and die", "kill"]), client.local(DATABASE)
        end = "killed" if how == "kill" else "ok"
        with client.call("commit", DATABASE, id=next(r.record.numbers), how=how, end=end) as call:
            insert(client, call, r.random.choice([10, 20_000]), "begin immediate")
            call["asked_to_commit"] = how != "kill"
            if call["asked_to_commit"]:
                client.sys("sql", path, "commit")
            if how == "commit":
                client.attempt("hang_up", path)
        client.leave()

    r.together(clients, step, 3, 6)
    look(maker)
