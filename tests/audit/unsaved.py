"""Rounds of writers that are killed or lose a race: what is saved of a private file and of a stream, and what is kept unfinished."""

import os
import signal
import subprocess
import sys
import time
from fcntl import LOCK_EX, LOCK_UN
from pathlib import Path

import pieces
from clients import Command, Process, now
from gateways import INTRUDER, OWNER, Call
from rig import within
from rounds import GivenUp, Round, arrived, need, story

WORKER = "import os, sys, pieces; os.write(1, pieces.encode(sys.argv[1])); os.write(2, b'wrote'); os.kill(os.getpid(), int(sys.argv[2]))"
SHELLS = [
    '"$@" > "$0"',
    '"$@" > "$0"; true',
    '("$@"; true) > "$0"',
    '{ "$@"; true; } > "$0"',
    'exec > "$0"; "$@"; exit 0',
]
DEATHS = [signal.SIGKILL, signal.SIGTERM, signal.SIGHUP]
ANEW = os.O_WRONLY | os.O_CREAT | os.O_TRUNC


def salvaged(command: Command, path: str, due: list[str], writer: Process, since: float | None = None) -> Call:
    """Waits for the unfinished version that `writer` has left. The final audit looks for it again, in every region."""
    r, began = command.round, now()
    r.world.unfinished[r.name] = asked = dict(path=path, due=due, left_on=writer.name, since=since or began)
    while True:
        call = command.salvage(**asked, last=now() > began + 60)
        if call["end"] == "ok" or call["last"]:
            return call
        time.sleep(min(2, 0.2 + (now() - began) / 4))


def update_in_place(r: Round, client: Process, path: str, old: list[str]) -> None:
    arrived(client, path, old)
    with client.call(
        "update", path, follows=old, pieces=[f"p{next(r.record.numbers)}:{pieces.size(old[0])}", *old[1:]]
    ) as call:
        fd = client.open(path, os.O_WRONLY)
        client.put(fd, call["pieces"][:1])
        client.sys("close", fd)
    need(call)


@story
def killed(r: Round) -> None:
    """The writer of a private file dies: alone, by SIGPIPE, under a parent that goes on, or after an unlock. That saves nothing, unless it is by SIGPIPE."""
    witness, (writer,), piece = r.set_up(files=["f", "lock"]), r.processes(1), r.piece(60_000)
    how = r.random.choice(["alone", "alone", "sigpipe", "can-read", "locked", "child", "heir", "unlock", "under-lock"])
    arrived(writer, "lock")
    with writer.call("replace", "f", pieces=[piece], how=how, end="killed") as call:
        lock = writer.open("lock", os.O_RDWR)
        if how == "under-lock":
            writer.sys("flock", lock, LOCK_EX)
        # An open that can read or is locked is no stream, though a copy is closed or another process writes first.
        opening = writer.redirect if how == "can-read" else writer.open
        fd = opening("f", os.O_TRUNC | (os.O_RDWR if how in ("can-read", "heir") else os.O_WRONLY))
        if how == "locked":
            writer.sys("flock", fd, LOCK_EX)
        if how == "child":
            if writer.sys("put_and_die", fd, [piece], writer.local("f")):
                call["parent_told"] = writer.attempt("close", fd)
        elif how not in ("heir", "locked"):
            writer.put(fd, [piece])
        elif writer.sys("put_and_die", fd, [piece]) and how == "heir":
            witness.read("f")  # the death of one that only inherited the file saves nothing, and its opener decides
            call.update(t0=now(), end="ok")
            writer.sys("close", fd)
        if how == "under-lock":
            call.update(t0=now(), end="ok")
            writer.sys("flock", lock, LOCK_UN)
        elif how == "unlock":
            writer.attempt("flock", lock, LOCK_EX), writer.attempt("flock", lock, LOCK_UN)
        elif how == "sigpipe":
            call.update(t0=now(), end="unheard")
        writer.die(signal.SIGPIPE if how == "sigpipe" else r.random.choice(DEATHS))
    writer.leave()
    witness.read("f")
    if how in ("alone", "can-read", "unlock") and call["end"] == "killed":
        salvaged(r.commands("east")[0], "f", [piece], writer)


@story
def streamed(r: Round) -> None:
    """The writer of a stream is killed, or goes on without a close. All that it has written is saved."""
    witness, (writer,), piece = r.set_up(files=["f"]), r.processes(1), r.piece(60_000)
    how = r.random.choice(["shell", "shell", "shell", "heir", "redirected", "lives"])
    arrived(writer, "f")
    with writer.call("replace", "f", pieces=[piece], how=how, end="unheard", stream=True) as call:
        if how == "shell":
            call["how"], death = r.random.choice(SHELLS), r.random.choice([*DEATHS, signal.SIGSEGV])
            shell = ["bash", "-c", f"ulimit -c 0; {call['how']}", writer.local("f")]
            worker = [sys.executable, "-SBc", WORKER, piece, str(int(death))]
            has_written = subprocess.run(
                shell + worker, cwd=Path(__file__).parent, capture_output=True
            ).stderr.startswith(b"wrote")
        elif how == "heir":
            has_written = writer.sys("put_and_die", writer.open("f", ANEW), [piece])
        else:
            writer.put(writer.redirect("f", ANEW), [piece])
            has_written = True
        if not has_written:
            call.update(pieces=[], end="maybe")  # the truncation is all that there is
        elif how == "redirected":
            writer.die(r.random.choice(DEATHS))
        elif how == "lives":
            within(20, lambda: witness.read("f").get("value") == [piece] or time.sleep(0.5))
    witness.read("f")


@story
def unfinished(r: Round) -> None:
    """A user's writer is killed, or loses a race. She and root get the exact bytes, a stranger nothing, and the tree shows no trace until she restores them."""
    witness, how = r.set_up(), r.random.choice(["new", "old", "grown", "race"])
    witness.sys("chmod", witness.local(""), 0o777)
    writer, written = r.processes(1)[0].become(OWNER, 0o644), [r.piece() for _ in range(r.random.randint(1, 3))]
    need(r.commands(writer.region)[0].sync())
    old = need(writer.replace("f", r.piece(60_000)))["pieces"] if how != "new" else []
    due = old + written if how == "grown" else written
    with writer.call("replace", "f", pieces=due, how=how, end="killed") as call:
        fd = writer.open("f", os.O_RDWR if how == "grown" else ANEW)
        call["truncated"] = now()
        writer.sys("lseek", fd, 0, os.SEEK_END)
        writer.put(fd, written)
        if how == "race":
            update_in_place(r, r.process(r.mounts[1]), "f", old)
            call.update(opened=call["t0"], t0=now(), end="ok")
            writer.sys("close", fd)
        writer.die(r.random.choice(DEATHS))
    writer.leave()
    if call["end"] not in ("killed", "ESTALE") or call.get("said", "close") != "close":
        raise GivenUp

    (owner, stranger), (root,) = r.commands(None, None), r.commands("east")
    owner.become(OWNER), stranger.become(INTRUDER).marks.update(intruder=True, may_be_denied=True)
    need(salvaged(owner, "f", due, writer))
    root.salvage(**r.world.unfinished[r.name]), owner.history("f", due=due)
    need(stranger.sync()), stranger.salvage("f"), stranger.history("f")
    stranger.change(
        "steal",
        "f",
        "restore",
        "--unfinished",
        stranger.full("f"),
        forbidden=["U1", "stranger-restores-an-unfinished-version"],
    )
    witness.list(""), witness.read("f"), r.process(r.mounts[0]).read("f"), root.tree(), r.s3("east").list("")
    if how == "new":
        root.restore("f")
    if r.random.random() < 0.5:
        owner.change("replace", "f", "restore", "--unfinished", owner.full("f"), pieces=due, how="restore --unfinished")
        witness.read("f")


@story
def spoiled(r: Round) -> None:
    """`job > tmp; mv tmp final`, where another mount updates `tmp` meanwhile. Once a save has failed, the job's writes do too, and so does the move."""
    witness, (writer, other, mover) = r.set_up(files=["final"]), r.processes(2) + r.processes(1)
    arrived(writer, "final")
    with writer.call("replace", "tmp", pieces=[r.piece(60_000)], end="maybe") as first:
        fd = writer.redirect("tmp", ANEW)
        writer.put(fd, first["pieces"])
        writer.sys("fsync", fd)
        first["end"] = "ok"
    update_in_place(r, other, "tmp", need(first)["pieces"])
    with writer.call("write", "tmp", forbidden=["M13", "stream-undoes-an-update"]) as call:
        writer.put(fd, [r.piece(60_000)])
        writer.sys("fsync", fd)
    if call["end"] == "ESTALE" and call["said"] == "fsync":
        writer.change("write", "tmp", "put", fd, [r.piece(1000)], forbidden=["M13", "failed-stream-is-written"])
        writer.leave(killed=False)
        mover.marks["forbidden"] = ["M13", "failed-stream-is-renamed"]
        mover.rename("tmp", "final")
    witness.read("final")
