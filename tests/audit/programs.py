"""Rounds of SQLite, of the Python package, and of two users."""
import os, time
from datetime import datetime, timezone

import pieces
from clients import Python, now
from gateways import INTRUDER, OWNER
from rounds import arrived, need, story

DATABASE, READY = "pad/db", "pad/db-is-ready"
ROWS = "select (select n from counter), (select group_concat(id) from (select id from rows order by n))"
RESERVED_BYTE, SHARED_BYTES = 0x40000001, (510, 0x40000002)  # what SQLite locks to write, and the length and start of what it locks to read


def rows(client, path, *before):
    ((count, ids),) = client.sys("sql", path, *before, ROWS)
    return [count, [int(id) for id in ids.split(",")] if ids else []]


def look(client, **fields):
    path = f"file:{client.local(DATABASE)}?mode=ro" if fields.get("read_only") else client.local(DATABASE)
    with client.call("rows", DATABASE, **fields) as call:
        call["saw"] = rows(client, path)
        call["integrity"] = client.sys("sql", path, "pragma integrity_check")[0][0]
    return call


def insert(client, call, filling, begin):
    """Begins the transaction of a commit, and makes its changes."""
    call["saw"] = rows(client, client.local(DATABASE), begin)
    count = call["saw"][0] + 1
    client.sys("sql", client.local(DATABASE), f"insert into rows values ({count}, {call['id']}, randomblob({filling}))", f"update counter set n = {count}")


def make_database(r, *pragmas):
    maker = r.set_up(["pad"])
    tables = ["create table counter as select 0 as n", "create table rows (n integer primary key, id unique, filling)"]
    maker.sys("sql", maker.local(DATABASE), *pragmas, "begin", *tables, "commit")
    maker.sys("hang_up", maker.local(DATABASE))
    need(maker.mkdir(READY))
    return maker


@story
def sqlite(r):
    """Processes on three mounts, two on one of them, commit to one database. Some roll back or are killed, and some keep their connection."""
    maker, clients = make_database(r), r.processes(3) + r.processes(1)
    clients = [client for client in clients if any(client.stat(READY)["end"] == "ok" or time.sleep(0.1) for _ in range(10))]

    def step(client):
        path, id = client.local(DATABASE), next(r.record.numbers)
        client.marks.setdefault("connected", now())
        how = r.random.choices(["commit", "look", "rollback", "kill"], [12, 4, 1, 1])[0]
        if how == "look":
            call = look(client)
        else:
            with client.call("commit", DATABASE, id=id, how=how, end="ok" if how == "commit" else "killed") as call:
                insert(client, call, r.random.choice([10, 10, 20_000]), r.random.choice(["begin", "begin immediate"]))
                call["asked_to_commit"] = how == "commit"
                client.leave() if how == "kill" else client.sys("sql", path, how)
        if call["end"] != "ok" or r.random.random() < 0.3:
            client.attempt("hang_up", path)
            del client.marks["connected"]
        return None if call["end"] in ("killed", "SQLITE_BUSY") else call

    r.together(clients, step, 6, 1.5)
    look(maker)


@story
def python(r):
    """Python processes of all regions, and a mount, save, abandon, move and read a handful of files."""
    r.set_up(["a", "b"], ["a/x"])
    names = ["a/x", "a/y", "b/x"]

    def step(client):
        path, other = r.random.sample(names, 2)
        moves = [lambda: client.rename(path, other), lambda: client.read(path)] * 2 + [lambda: client.remove(path), lambda: client.list(path[0])]
        if isinstance(client, Python):
            moves += [lambda: client.replace(path, r.piece(), r.random.choice(["with", "close", "pipe", "exit", "transaction", "pickled", "forked"]))] * 3
            moves += [lambda: client.abandon(path, r.piece(), r.random.choice(["raises", "never closed", "transaction"]))]
            moves += [lambda: client.create(path, r.piece()), lambda: client.exists(path), client.tree, client.sync]
        call = r.random.choice(moves)()
        return None if call["end"] == "killed" else call

    r.together(r.pythons("east", None, None) + r.processes(1), step, 10)
    r.commands("east")[0].tree()


@story
def private(r):
    """In a sticky directory one user writes files of mode 600, by every client. Another tries to read them, change them, or take their names first."""
    maker = r.set_up()
    maker.sys("chmod", maker.local(""), 0o1777)
    for command in r.commands("west", "north"):
        need(command.sync())
    owner = r.process(r.mounts[0]).become(OWNER, 0o600)
    others = [client.become(OWNER) for client in r.commands(None) + r.pythons(None)] + [r.s3(key=OWNER)]
    intruders = [process.become(INTRUDER, 0o666) for process in r.processes(2)] + [r.s3(key=INTRUDER), r.commands(None)[0].become(INTRUDER)]
    for client in others:
        client.marks["secret"] = True
    for client in intruders:
        client.marks.update(intruder=True, may_be_denied=True)

    def write(path, flags, meanwhile=lambda fd: None, **fields):
        with owner.call("replace", path, pieces=[r.piece(60_000)], **fields) as call:
            fd = owner.open(path, os.O_WRONLY | os.O_CREAT | flags)
            call.setdefault("secret", owner.sys("is_private", fd))
            meanwhile(fd)
            owner.put(fd, call["pieces"])
            owner.sys("close", fd)
        return call

    def pry(path):
        for client in intruders:
            client.read(path)

    need(write("f", os.O_TRUNC))
    for _ in range(3):
        need(write("f", r.random.choice([os.O_TRUNC, os.O_APPEND]), lambda _: pry("f")) if r.random.random() < 0.5 else r.random.choice(others).replace("f", r.piece(60_000)))
        pry("f")
        client = r.random.choice(intruders)
        r.random.choice([lambda: client.remove("f"), lambda: client.rename("f", "stolen"), lambda: client.replace("f", r.piece(1000))])()

    squatter = r.process(r.random.choice(r.mounts[:2])).become(INTRUDER, 0o666)
    squatter.marks["may_be_denied"] = True
    write("new", r.random.choice([os.O_TRUNC, os.O_APPEND]), lambda _: squatter.replace("new", r.piece(1000)), may_be_denied=True)
    pry("new")

    dates = []

    def publish(fd):
        """As `cp -p` does. The old bytes were never in a file that others could read."""
        owner.sys("fchmod", fd, 0o644)
        pry("f")
        dates.append((now(), datetime.now(timezone.utc).isoformat()))
        time.sleep(0.2)

    write("f", os.O_TRUNC, publish, secret=False)
    pry("f")
    for at, date in dates:
        intruders[-1].read("f", "--at", date, at=at)


@story
def write_only(r):
    """A user who may write another's file, but not read it, overwrites its beginning or cuts off its end. She learns none of its bytes."""
    maker, (first, second) = r.set_up(), (r.piece(60_000), r.piece(60_000))
    need(maker.replace("f", first)), need(maker.append("f", second))
    maker.sys("chmod", maker.local("f"), 0o622)
    mount, truncates = r.mounts[0], r.random.random() < 0.5
    need(r.commands(mount.region)[0].sync())
    arrived(r.process(mount), "f", [first, second])
    writer, left = r.process(mount).become(INTRUDER, 0o666), [first] if truncates else [f"p{next(r.record.numbers)}:{pieces.size(first)}", second]
    with writer.call("update", "f", follows=[first, second], pieces=left, write_only=True):
        fd = writer.open("f", os.O_WRONLY)
        writer.sys("ftruncate", fd, pieces.size(first)) if truncates else writer.put(fd, left[:1])
        writer.sys("close", fd)
    writer.read("f", intruder=True, may_be_denied=True)
    maker.read("f")
