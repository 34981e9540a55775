"""Rounds in which S3 clients race each other, mounts and commands."""

import json
import time

from clients import Client, Process
from gateways import S3, Call
from rounds import REGIONS, Round, arrived, need, story

SMALLEST_PART = 5 << 20


def body(r: Round) -> tuple[list[str], str]:
    """The pieces of a put, and how it is sent."""
    how = r.random.choices(["put", "multipart"], [3, 1])[0]
    is_long = how == "multipart" and r.random.random() < 0.05
    return [f"p{next(r.record.numbers)}:{SMALLEST_PART}"] * is_long + [r.piece(150_000)], how


def read_and_update(r: Round, client: S3, path: str) -> Call:
    read, (written, how) = client.read(path), body(r)
    return client.update(read, *written, how=how) if read["end"] == "ok" else read


@story
def objects(r: Round) -> None:
    """S3 clients of all regions, two mounts and a command write, move, remove and read three names. Only `a/log` is appended to."""
    r.set_up(["a", "b"], ["a/log", "a/x", "ready"])
    gateways = [r.s3(region) for region in [*REGIONS, None]]
    for client in gateways:
        arrived(client, "ready")

    def step(client: Client) -> Call | None:
        path, other = r.random.sample(["a/x", "b/x"], 2)
        name, (written, how) = r.random.choice([path, path, "a/log"]), body(r)
        moves = [
            lambda: client.read(name),
            lambda: client.stat(name),
            lambda: client.list(path[0]),
            lambda: client.remove(path),
        ]
        if isinstance(client, S3):
            moves += [lambda: client.replace(name, *written, how=how), lambda: client.create(path, *written, how=how)]
            moves += [lambda: read_and_update(r, client, name)] * 2
            moves += [lambda: client.replace(name, r.piece(60_000), how=r.random.choice(["cut short", "wrong digest"]))]
        else:
            moves += [lambda: client.rename(path, other), lambda: client.replace(path, r.piece(150_000))] * 2
            moves += [lambda: client.append("a/log", r.piece(2000))] * 2 * isinstance(client, Process)
        call = r.random.choice(moves)()
        return None if call["end"] == "killed" else call

    r.together(gateways + r.processes(2) + r.commands(None), step, 7)
    r.commands("east")[0].tree()


@story
def contended(r: Round) -> None:
    """Six S3 clients and a command take one new name at once, and the clients then replace the version that each has read."""
    witness, gateways = r.set_up(files=["ready"]), [r.s3(region) for region in REGIONS * 2]
    for client in gateways:
        arrived(client, "ready")

    def take(client: Client) -> Call:
        written, how = body(r)
        return client.create("f", *written, how=how) if isinstance(client, S3) else client.create("f", r.piece())

    r.together(gateways + r.commands(None), take, 1)
    r.together(gateways, lambda client: read_and_update(r, client, "f"), 3)
    witness.read("f")


@story
def revoked(r: Round) -> None:
    """A new key is used in every region, and revoked. The primary refuses it at once, and the others after a `sync`. A read-only key never writes."""
    witness, (admin,), read_only = r.set_up(files=["f"]), r.commands(None), r.random.random() < 0.3
    key = json.loads(admin.run("s3", "key", "create", "--json", "--user", "0", *["--read-only"] * read_only))
    clients = [r.s3(region, key) for region in REGIONS]
    for client in clients:
        need(r.commands(client.region)[0].sync())
        client.read("f")
        if read_only:
            client.marks["forbidden"] = ["G5", "read-only-key-writes"]
            client.replace("f", r.piece(1000)), client.remove("f")
    admin.run("s3", "key", "revoke", key["access_key"])
    for client in clients:
        if client.region != "east":
            need(r.commands(client.region)[0].sync())
        client.marks["forbidden"] = ["G6", "revoked-key-served"]
        client.read("f"), client.replace("f", r.piece(1000)), client.list("")
    witness.read("f")
    time.sleep(3)
