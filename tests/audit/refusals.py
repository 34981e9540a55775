"""The refusals that stand in for a wrong answer. Each may come only where its condition holds, and must change nothing.

Two rounds meet them under any fault. A small cluster meets each with its condition, and again without.
"""

import contextlib
import os
import stat
import subprocess
import time
from collections.abc import Iterator
from fcntl import LOCK_EX, LOCK_NB, LOCK_SH, LOCK_UN
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pieces
from checks import NO_LOCKS, NOTICE
from clients import Process, now
from faults import TIMEOUT, Nemesis
from finales import saved, settle, succeeds, survives
from gateways import INTRUDER, OWNER
from restores import small_cluster
from rig import BINARY, WITHOUT_PTRACE, given, within
from rounds import GivenUp, Round, arrived, need, story
from sharing import link
from unsaved import ANEW


@story
def shared(r: Round) -> None:
    """A reader asks for a shared lock again and again through one descriptor, alone or in turns with a writer."""
    r.set_up(files=["f"])
    clients, how = r.processes(r.random.choice([1, 2])), r.random.choice(list(NO_LOCKS))
    reader, read_only, waits = clients[0], r.random.random() < 0.75, r.random.random() < 0.25
    for client in clients:
        arrived(client, "f")
    fds = {it: it.open("f", os.O_RDONLY if it is reader and read_only else os.O_RDWR) for it in clients}

    def step(client: Process) -> None:
        facts = dict(how=how, shared=client is reader, read_only=read_only and client is reader, waits=waits)
        with client.call("lock", "f", **facts) as call:
            mode = (LOCK_SH if client is reader else LOCK_EX) | (0 if waits else LOCK_NB)
            call["value"] = client.attempt(how, fds[client], mode)
        if call["value"] == "ok":
            with client.call("hold", "f", asked=call["t0"], what="shared"):
                time.sleep(r.random.uniform(0, 0.5))
            client.attempt(how, fds[client], LOCK_UN)

    r.together(clients, step, 12, 2)


@story
def output(r: Round) -> None:
    """Another machine moves or links a file that is open. That is refused if it is a job's output, until the job ends."""
    witness, (writer, other) = r.set_up(), r.processes(2)
    mover, how = r.random.choice([other, *r.commands(None)]), r.random.choice(["output", "output", "log", "private"])
    with writer.call("replace", "tmp", pieces=[r.piece(60_000)], end="maybe", how=how) as first:
        opening = writer.open if how == "private" else writer.redirect
        fd = opening("tmp", os.O_WRONLY | os.O_CREAT | os.O_APPEND if how == "log" else ANEW)
        writer.put(fd, first["pieces"])
        writer.sys("fsync", fd)
        first["end"] = "ok"
    arrived(mover, "tmp", need(first)["pieces"])
    publish = r.random.choice([mover.rename, mover.rename, lambda *names: link(mover, *names)])
    if how == "output":
        mover.marks["output_of"] = writer.name
        if publish("tmp", "final")["end"] != "CUT_SHORT":
            raise GivenUp
        witness.list("")
        with writer.call("append", "tmp", pieces=[r.piece(60_000)], ends_output=True) as last:
            writer.put(fd, last["pieces"])
            writer.sys("close", fd)
        need(last)
    within(3 * NOTICE, lambda: publish("tmp", "final")["end"] != "CUT_SHORT")
    witness.list(""), witness.read("final")


class Stage:
    """A small cluster of two regions, with a mount in each."""

    def __init__(self, n: Nemesis, stack: contextlib.ExitStack) -> None:
        self.n, self.cluster, self.stack = n, n.cluster, stack
        self.cluster.root.chmod(0o711)
        self.points = {it: self.cluster.mount(it, "--spool", self.cluster.root) for it in ("east", "west")}

    def process(self, region: str) -> Process:
        process = Process(None, SimpleNamespace(point=self.points[region], region=region, cache=0))
        self.stack.callback(process.leave)
        return process

    def code(self, *words: object, **options: Any) -> int:
        return self.cluster.attempt(*words, **options).returncode

    def saw(self, tag: str, promise: str, value: object, due: object, **facts: object) -> None:
        self.n.record.saw(tag, promise, value=value, due=due, **facts)

    @contextlib.contextmanager
    def cut(self) -> Iterator[None]:
        """It is not recorded, since the judge would take it for one of the large cluster."""
        self.cluster.dev("cut", "west")
        time.sleep(NOTICE)
        yield
        self.cluster.dev("heal")


def locks_in_a_cut(s: Stage) -> None:
    """A refused shared lock keeps no writer out. After the cut the same descriptor gets one that does."""
    cases = []
    for how in NO_LOCKS:
        for flags in os.O_RDONLY, os.O_RDWR:
            saved(s.n, path := f"/{how}-{flags}", size=100), settle(s.n, "west")
            reader, writer = s.process("west"), s.process("east")
            fds = [it.sys("open", f"{it.point}{path}", mode) for it, mode in ((reader, flags), (writer, os.O_RDWR))]
            cases.append((how, flags, reader, writer, *fds, []))
    with s.cut():
        for how, _, reader, writer, theirs, own, ends in cases:
            ends.append(reader.attempt(how, theirs, LOCK_SH | LOCK_NB))
            ends += [writer.attempt(how, own, mode) for mode in (LOCK_EX | LOCK_NB, LOCK_UN)]
    s.n.healthy()
    for how, flags, reader, writer, theirs, own, ends in cases:
        ends += [reader.attempt(how, theirs, LOCK_SH), writer.attempt(how, own, LOCK_EX | LOCK_NB)]
        due = [NO_LOCKS[how] if flags == os.O_RDONLY else "EAGAIN", "ok", "ok", "ok", "EAGAIN"]
        s.saw("shared-lock-in-a-cut", "L2", ends, due, how=how, flags=flags)


def output_in_a_cut(s: Stage) -> None:
    """The start of a cut-off job's output cannot be published. All of it can, once the job has ended and the cut too."""
    job, written = s.process("west"), ["start:5000", "rest:5000"]
    opened = job.sys("open", f"{job.point}/tmp", ANEW)
    fd = job.sys("dup", opened)
    job.sys("close", opened), job.put(fd, written[:1]), job.sys("fsync", fd)
    with s.cut():
        job.put(fd, written[1:]), job.leave(killed=False)
        codes = [s.code(verb, "/tmp", "/final") for verb in ("mv", "ln")] + [s.code("stat", "/final")]
        s.saw("start-of-an-output-published", "M24", codes, [1, 1, 1])
    within(TIMEOUT, lambda: s.code("mv", "/tmp", "/final") == 0)
    survives(s.n, "M24", "whole-output-not-published", "east", "/final", written)


def resumed_listing(s: Stage) -> None:
    lister, names = s.process("east"), [f"{number:02}" for number in range(20)]
    s.cluster.run("mkdir", "-p", *(f"/listed/{name}" for name in names))
    path = f"{lister.point}/listed"
    ends = [lister.attempt("list_in_pages", path, True), lister.sys("list_in_pages", path, False)]
    s.saw("resumed-listing", "D1", ends, ["ESTALE", names])


def fifos(s: Stage) -> None:
    """A stranger needs both rights, and the owner only the one that she uses."""
    root, users = s.process("east"), [s.process("east").become(user, 0o644) for user in (OWNER, INTRUDER)]
    for mode, due in (0o444, "EACCES"), (0o644, "EACCES"), (0o666, "ok"):
        path = f"{root.point}/fifo-{mode:o}"
        root.sys("mknod", path, stat.S_IFIFO), root.sys("chown", path, OWNER, OWNER), root.sys("chmod", path, mode)
        ends = [user.attempt("open", path, os.O_RDONLY | os.O_NONBLOCK) for user in users]
        s.saw("strangers-fifo", "D4", ends, ["ok", due], mode=mode)


def untraced_mounts(s: Stage) -> None:
    """Without CAP_SYS_PTRACE, root's mount starts only if it is read-only."""
    for flags, due in ([], "refused"), (["--read-only"], "mounted"):
        (point := s.cluster.root / f"untraced{len(flags)}").mkdir()
        words = [*WITHOUT_PTRACE, BINARY, "mount", *flags, point]
        with open(f"{point}.log", "w") as log:
            mount = s.cluster.mounts[point] = subprocess.Popen(words, env=s.cluster.env(), stdout=log, stderr=log)
        within(TIMEOUT, lambda mount=mount, point=point: mount.poll() is not None or os.path.ismount(point))
        is_refused = mount.poll() and "CAP_SYS_PTRACE" in Path(f"{point}.log").read_text()
        s.saw("untraced-mount", "D4", "mounted" if os.path.ismount(point) else is_refused and "refused", due)


def quotas(s: Stage) -> None:
    """A host neither sets, removes nor purges. An upload that the quota refuses keeps no room."""
    host, limits = s.cluster.root / "host.toml", lambda: s.cluster.run("quota", "list", "--json")
    s.cluster.run("issue", s.cluster.dir, "host", host), s.cluster.run("mkdir", "/q")
    s.cluster.run("quota", "set", "/q", "--bytes=40000000")
    removed = saved(s.n, "/q/f")
    s.cluster.run("rm", "/q/f"), settle(s.n, "east", "west")
    before = limits()
    for words in ["set", "/q", "--bytes=1"], ["remove", "/q"], ["purge", "/q"], ["purge", "/q", "--all-users"]:
        is_refused = s.code("--cluster", host, "quota", *words) in (1, 2)
        s.saw("host-changes-a-quota", "W5", [is_refused, limits() == before], [True, True], words=words)
    s.code("restore", "/q/f"), survives(s.n, "X3", "host-purges-history", "east", "/q/f", removed)

    def used() -> int:
        return max(space["used_bytes"] for space in s.cluster.json("df"))

    most = used() + 5_000_000
    done = s.cluster.attempt("put", "-", "/q/large", data=pieces.encode("large:4000000") * 20)
    ends = [b"quota exceeded" in done.stderr, s.code("stat", "/q/large"), within(TIMEOUT, lambda: used() < most)]
    s.saw("refused-upload-keeps-its-room", "W10", ends, [True, 1, True], used=used(), most=most)


def power_cut(s: Stage) -> None:
    """Rebooted voters wait for half of their storage nodes, and for no more."""
    n, contents = s.n, saved(s.n, "/before-the-power-cut", size=100)
    first, second, *rest = n.named(role="storage", region="east")
    n.kill(*n.named(region="east"), reboot=True)
    n.start(*n.named(role="meta", region="east"), first)
    codes = [s.code(*words, "--timeout", "10s") for words in (["stat", "/"], ["mkdir", "/early"])]
    s.saw("rebooted-voters-do-not-wait", "O4", [codes[0], codes[1] in (69, 75)], [75, True], codes=codes)
    n.start(second)
    survives(n, "O4", "rebooted-voters-wait-for-too-many", "east", "/before-the-power-cut", contents)
    n.start(*rest), n.healthy()
    s.saw("refused-write-happens", "E2", s.code("stat", "/early"), 1)


def promotion_of_one(s: Stage) -> None:
    """One region of two is promoted only on the operator's word. What the old primary alone has is not given up unasked."""
    n, voters = s.n, s.n.named(role="meta", region="east")
    promote, rejoin = ("admin", "promote", "west", "--lost", "east"), ("admin", "rejoin", "east", "--yes")

    def is_refused(*words: str, naming: bytes) -> bool:
        done = s.cluster.attempt(*words, region="west")
        return done.returncode == 1 and naming in done.stderr

    s.cluster.dev("cut", "west")
    given(within(TIMEOUT, lambda: is_refused(*promote, naming=b"add --yes")), "the cut is not noticed")
    with n.paused(*voters):  # a cut does not hold for commands
        s.saw("promoted-beside-a-live-primary", "F3", is_refused(*promote, "--yes", naming=b"--switched-off"), True)
    s.cluster.dev("heal")
    if not (n.healthy() and succeeds(n, "F3", "refused-promotion-changes-something", "mkdir", "/on", region="west")):
        return
    s.cluster.dev("cut", "west")
    alone = saved(n, "/alone", size=100)
    given(within(TIMEOUT, lambda: is_refused(*promote, naming=b"add --yes")), "the cut is not noticed")
    n.kill(*voters)
    if succeeds(n, "F3", "not-promoted", *promote, "--switched-off", "east", "--yes", region="west"):
        s.cluster.dev("heal"), n.start(*voters)
        s.saw("rejoin-gives-up-a-file", "F7", within(TIMEOUT, lambda: is_refused(*rejoin, naming=b"--export")), True)
        export = s.cluster.root / "export"
        if succeeds(n, "F7", "not-rejoined", *rejoin, "--export", export, region="west"):
            found = [pieces.decode(it.read_bytes()) for it in export.glob("alone")]
            s.saw("export-misses-a-file", "F7", found, [alone])


SCENES = [locks_in_a_cut, output_in_a_cut, resumed_listing, fifos, untraced_mounts, quotas, power_cut, promotion_of_one]


def staged(world: Any) -> None:
    t0 = now()
    flags = "--regions", 2, "--storage-nodes", 4, "--shards", 4, "--rtt", 20
    with small_cluster(world, *flags) as n, contextlib.ExitStack() as stack:
        stage = Stage(n, stack)
        for scene in SCENES:
            scene(stage)
    world.record.add("fault", name="refusals", t0=t0, t1=now())
