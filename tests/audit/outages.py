"""Faults that strike a client at a chosen moment: in a save, in a directory, with a file open, or on its route to one node."""
import contextlib, fcntl, os, shutil, signal, subprocess, threading, time

import programs
from clients import Failed, Process, now
from faults import TIMEOUT, fault
from finales import survives
from jobs import MOST_OVERTAKINGS, OVERTAKEN, overtakings
from relay import Relay
from rig import within
from rounds import REGIONS, Round, arrived, need
from unsaved import salvaged


class Cast:
    """Rounds that play side by side, in acts. Between two acts all of them wait, and the fault takes its next step."""

    def __init__(self, n, kind, play, parts):
        """`play` is a generator that yields at the end of each act."""
        self.waiting, self.cues, self.playing = threading.Semaphore(0), [threading.Semaphore(0) for _ in parts], set(range(len(parts)))

        def perform(number, part):
            try:
                with Round(n.world, kind) as r:
                    for _ in play(r, *part):
                        self.waiting.release(), self.cues[number].acquire()
            finally:
                self.playing.discard(number), self.waiting.release()

        self.busy = len(parts)
        for number, part in enumerate(parts):
            n.world.spawn(perform, number, part)
        self.wait()

    def begin_act(self):
        self.busy = len(self.playing)
        for cue in self.cues:
            cue.release()

    def wait(self):
        deadline = now() + 2 * TIMEOUT
        for _ in range(self.busy):
            self.waiting.acquire(timeout=max(0, deadline - now()))

    def act(self):
        self.begin_act(), self.wait()


@fault(2, "M3 D3")
def kill_saving_mount(n):
    """Appenders exit, die or go on in an outage, and their mount is killed while it tries to save their lines. The next mount saves each once."""
    number = n.random.randrange(len(n.world.mounts))
    mount = n.world.mounts[number]

    def play(r, how, size):
        witness, writer, written = r.set_up(files=["f"]), r.process(mount), []

        def write_line(size):
            with writer.call("line", "f", pieces=[f"p{next(r.record.numbers)}:{size}"], writer=0) as call:
                writer.put(fd, call["pieces"])
            written.extend(need(call)["pieces"])

        arrived(writer, "f")
        fd = writer.open("f", os.O_WRONLY | os.O_APPEND)
        write_line(100)
        need(writer.change("save", "f", "fsync", fd, pieces=list(written), how="fsync"))
        yield
        write_line(size)
        if how == "late":
            with writer.call("save", "f", pieces=list(written), how="timer", end="unheard"):
                time.sleep(3)
            write_line(size)
        with writer.call("save", "f", pieces=list(written), how=how, end="unheard"):
            time.sleep(20) if how == "stay" else writer.leave(killed=how == "kill")
        yield
        within(TIMEOUT / 2, lambda: set(written) <= set(witness.read("f").get("value", ())) or time.sleep(1))

    cast = Cast(n, "log", play, [(how, size) for how in ("exit", "kill", "stay", "late") for size in (100, 100_000)])
    role, region = n.random.choice([("meta", mount.region), ("storage", mount.region)] * 2 + [("meta", "east"), (None, None)])
    with n.paused(*n.named(role=role, region=region)) if role else n.cut(mount.region, only=False):
        cast.begin_act()
        n.wait(16, 19)
        n.world.kill_mount(number)
    n.healthy()
    n.world.remount(number)
    cast.wait(), cast.act()


@fault(2, "M3 M12 E6")
def write_in_a_cut(n):
    """Files that were opened before a cut are written in it. A private one's write waits for the end or the timeout, and a stream's bytes come later.

    A killed writer's bytes wait in the spool, and their mount is killed too.
    """
    region = n.random.choice(REGIONS[1:])
    doomed, lasting = [number for number, mount in enumerate(n.world.mounts) if mount.region == region][:2]

    def play(r, how, size):
        witness, writer = r.set_up(files=["f"]), r.process(n.world.mounts[doomed if how == "killed" else lasting])
        written = [f"p{next(r.record.numbers)}:{size}" for _ in range(2)]
        arrived(writer, "f")
        fd = (writer.redirect if how == "stream" else writer.open)("f", os.O_WRONLY | os.O_TRUNC)
        if how != "stream":
            writer.put(fd, written[:1])
        yield
        with writer.call("replace", "f", pieces=written[: 1 if how in ("killed", "stream") else 2], how=how, end="killed") as call:
            if how == "stream":
                writer.put(fd, written[:1])
                call.update(end="unheard", stream=True, closed=writer.attempt("close", fd))
            elif how != "killed":
                time.sleep(25 * (how == "late"))
                if writer.change("write", "f", "put", fd, written[1:])["end"] == "ok":
                    call.update(t0=now(), end="ok")
                    writer.sys("close", fd)
                else:
                    call["end"] = "ok" if writer.attempt("close", fd) == "ok" else "killed"
            writer.leave()
        yield
        if how == "killed":
            salvaged(r.commands("east")[0], "f", written[:1], writer, since=call["t1"])
        witness.read("f")

    cast = Cast(n, "killed", play, [(how, size) for how in ("early", "late", "stream", "killed") for size in (100, 100_000)])
    with n.cut(region):
        time.sleep(11)
        cast.begin_act()
        time.sleep(38)
        n.world.kill_mount(doomed)
    n.world.remount(doomed)
    cast.wait(), cast.act()


@fault(2, "G1 G3")
def kill_gateways(n):
    for _ in range(6):
        n.note("kill a gateway")
        n.world.gateways.restart(n.random.choice(REGIONS), n.random.randrange(2))
        n.wait(0.5, 2)


@fault(2, "P2 D2")
def enter_in_a_cut(n):
    """A process takes hold of a directory before a cut or in it, before or after the primary moves it. After the cut it writes from there."""
    region = n.random.choice(REGIONS[1:])

    def play(r, when, flags):
        mover, process = r.set_up(["stage"], ["stage/f"]), r.process(next(mount for mount in r.mounts if mount.region == region))
        arrived(process, "stage/f")
        for act in "before the cut", "before the move", "the move", "after the move":
            if act == "the move":
                need(mover.rename("stage", "final"))
            if act == when:
                fd = process.sys("chdir", process.local("stage")) if flags is None else process.open("stage", flags)
            yield
        home, (op, call, name) = "stage" if when == "after the move" else "final", r.random.choice([("remove", "unlink", "f"), ("mkdir", "mkdir", "d")])
        write = lambda: process.change(op, f"{home}/{name}", "beneath", fd, call, name, how=f"{when}, {flags}", held_in_time=home == "final")
        within(TIMEOUT, lambda: write()["end"] not in ("EROFS", "EAGAIN") or time.sleep(1))
        r.commands("east")[0].tree()

    ways = [None, os.O_PATH, os.O_RDONLY, os.O_RDONLY | os.O_DIRECTORY | os.O_NONBLOCK]
    cast = Cast(n, "published", play, [(when, flags) for when in ("before the cut", "before the move", "after the move") for flags in ways])
    with n.cut(region):
        n.wait(0, 4), cast.act(), time.sleep(3), cast.act(), n.wait(0, 2), cast.act()
    cast.act()


@fault(1, "P5 E3")
def overtake_in_a_cut(n):
    """Each case of the round `overtaken`, for Python and the commands, while their region is cut off."""
    region = n.random.choice(REGIONS[1:])

    def play(r, kind, number):
        for client in getattr(r, kind)(region):
            pairs = overtakings(r, r.witness(), client)
            assert len(pairs) <= MOST_OVERTAKINGS
            for change, write in pairs[number : number + 1]:
                r.set_up(*OVERTAKEN)
                need(client.sync())
                yield
                need(change()), write()
                r.commands("east")[0].tree()

    cast = Cast(n, "overtaken", play, [(kind, number) for kind in ("pythons", "commands") for number in range(MOST_OVERTAKINGS)])
    with n.cut(region):
        n.wait(0, 4), cast.act()


@fault(2, "P5a")
def query_in_an_outage(n):
    """The primary is paused, or a region cut off, while SQLite writers are idle or in a transaction. That region reads, with `mode=ro` or not. Then they commit."""
    region = n.random.choice(REGIONS[1:])

    def play(r, journal, filling):
        maker, writer = programs.make_database(r), r.process(next(mount for mount in r.mounts if mount.region != region))
        readers = [r.process(mount) for mount in r.mounts if mount.region == region]
        early = r.process(next(mount for mount in r.mounts if mount.region == region))
        need(r.commands(writer.region)[0].sync())
        path = writer.local(programs.DATABASE)
        writer.sys("sql", path, f"pragma journal_mode = {journal}", "pragma cache_size = 20")
        for count in 1, 2:
            with writer.call("commit", programs.DATABASE, id=next(r.record.numbers), how=f"{journal}, {filling}") as call:
                if count == 1 or filling:
                    programs.insert(writer, call, filling or 10, "begin immediate")
                if count == 2:
                    r.commands(region)[0].run("sync", "--contents")
                    if not filling:  # the calls of a query that has its lock when the outage begins
                        fd = early.open(programs.DATABASE, os.O_RDONLY)
                        early.sys("lockf", fd, fcntl.LOCK_SH | fcntl.LOCK_NB, *programs.SHARED_BYTES)
                    yield
                    if not filling:
                        early.change("getlk", programs.DATABASE, "getlk", fd, programs.RESERVED_BYTE), early.leave()
                    for reader, read_only in zip(readers, (True, False)):
                        programs.look(reader, read_only=read_only, in_an_outage=True, beside_a_journal=filling > 10)
                        reader.leave()
                    yield
                    if not filling:
                        programs.insert(writer, call, 10, "begin immediate")
                call["asked_to_commit"] = True
                writer.sys("sql", path, "commit")
            need(call)
        programs.look(maker)

    # The largest filling overflows the writer's cache, so it syncs its journal and changes the database before it commits.
    cast = Cast(n, "sqlite", play, [(journal, filling) for journal in ("delete", "persist") for filling in (0, 10, 200_000)])
    with n.paused(*n.named(role="meta", region="east")) if n.random.random() < 0.7 else n.cut(region):
        n.wait(0, 4), cast.act()
    cast.act()


@fault(1, "D3")
def stop_a_mount(n):
    """A mount gets SIGTERM while a process appends to a log for as long as it can, and has an unsaved file."""
    mount, name = n.world.mount(n.random.choice(REGIONS)), f"/stopped-{next(n.record.numbers)}"
    with Round(n.world, "service") as r:
        writer, lines, draft = r.process(mount), [], r.piece(60_000)
        need(writer.mkdir(""))
        log = writer.sys("open", f"{mount.point}{name}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
        writer.put(writer.open("f", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), [draft])
        salvage = n.world.spawn(lambda: n.record.saw("sigterm-keeps-no-unsaved-bytes", "D3", value=salvaged(r.commands("east")[0], "f", [draft], writer).get("value"), due=[draft]))
        with contextlib.suppress(Failed):
            for number in range(10 * TIMEOUT):
                line = r.piece(200)
                writer.sys("put", log, [line])
                lines.append(line)
                mount.process.terminate() if number == 3 else time.sleep(0.1)
        n.record.duty("D3", "mount-outlives-sigterm", within(TIMEOUT, lambda: mount.process.poll() == 0), f"{mount.point.name}: {mount.process.poll()}")
        salvage.join()
        survives(n, "D3", "sigterm-loses-lines", "east", name, lines)
    mount.process.terminate()


@fault(2, "P6a P7b S1")
def cut_and_roll_back(n):
    """A region is cut off right after a save or a `sync`, and its metadata nodes reboot with disks from just before that, or from long before."""
    region = n.random.choice(REGIONS[1:])
    victims, r = n.named(role="meta", region=region), Round(n.world, "synced")
    (writer,), (local,) = r.commands(n.random.choice([region, region, "east"])), r.commands(region)
    writer.mkdir("")
    with n.paused(*victims):
        time.sleep(0.2)
        for name in victims:
            shutil.rmtree(n.cluster.root / f"backup-{name}", ignore_errors=True)
            subprocess.run(["cp", "-a", n.data(name), n.cluster.root / f"backup-{name}"], check=True)
    time.sleep(n.random.choice([0, 0, 5]))
    writer.create("f", r.piece(5000))
    if writer.region != region:
        local.sync()
    with n.cut(region, only=False):
        n.kill(*victims, reboot=True)
        for name in victims:
            n.roll_back(name)
        n.start(*victims)
        n.wait(3, 5)
        local.read("f", "--timeout", "8s")


@fault(2, "M7 Y2", shape="short-retention")
def stop_readers(n):
    """Two mounts and Python are stopped for several retention periods with files open, which are meanwhile replaced or removed."""
    mounts, readers = n.random.sample(n.world.mounts, 2), []

    def play(r, mount):
        witness, (reader,) = r.set_up(), [r.process(mount)] if mount else r.pythons(None) or [r.process(mounts[0])]
        need(witness.replace("f", f"p{next(r.record.numbers)}:{r.random.choice([5000, 200_000, 3_000_000])}"))
        within(10, lambda: reader.stat("f")["end"] == "ok" if isinstance(reader, Process) else reader.exists("f")["end"] == "ok")
        with reader.call("read", "f") as call:
            fd = reader.open("f", os.O_RDONLY) if isinstance(reader, Process) else reader.sys("python", "keep", reader.full("f"))
            call["t1"] = now()
            readers.extend([] if isinstance(reader, Process) else [reader.actor])
            yield
            (remover,) = r.commands("east")
            remover.replace("f", r.piece()) if r.random.random() < 0.5 else remover.remove("f")
            yield
            call["read_from"] = now()
            try:
                call["value"] = reader.sys("slurp", fd) if isinstance(reader, Process) else reader.sys("python", "read_kept")
            finally:
                call["read_until"] = now()

    cast = Cast(n, "outlasted", play, [(mount,) for mount in [*mounts, None] * 2])
    time.sleep(5)
    stopped = readers + [mount.process for mount in mounts]
    n.note("pause", *(mount.point.name for mount in mounts))
    for process in stopped:
        process.send_signal(signal.SIGSTOP)
    cast.act()
    time.sleep(min(45, 8 * n.world.retention))
    for process in stopped:
        process.send_signal(signal.SIGCONT)
    cast.act()


@fault(2)
def lose_clients_route(n):
    """A mount, commands and Python hear nothing from one metadata node of their region, which all others reach. Their writes go on."""
    for region in "east", n.random.choice(REGIONS[1:]):
        write_without_a_route(n, region, n.a_set(region)[0])


def write_without_a_route(n, region, victim):
    relay = Relay(n, n.cluster.dir / "cluster.toml", [victim])
    mount = n.world.mount(region, "--cluster", relay.file)
    n.world.mounts = [*n.world.mounts, mount]
    n.wait(2, 4)
    n.note("no route from", mount.point.name, "to", victim)
    relay.deaf = True

    def play(r, client):
        client = {"mount": lambda: [r.process(mount)], "command": lambda: r.commands(region), "python": lambda: r.pythons(region)}[client]()
        for writer in client:
            writer.credential, ends, deadline = str(relay.file), [], now() + TIMEOUT
            need(r.commands(region)[0].mkdir(""))
            while ends[-12:] != ["ok"] * 12 and now() < deadline:
                directory = f"d{len(ends)}"
                ends.append(writer.mkdir(directory)["end"])
                ends += [writer.replace(f"{directory}/f", r.piece(5000))["end"]] if ends[-1] == "ok" else []
            n.record.saw("writes-fail-without-a-clients-route", "P6b", value=ends[-12:], due=["ok"] * 12, client=writer.name, victim=victim)
        yield from ()

    Cast(n, "service", play, [("mount",), ("command",), ("python",)])
    n.wait(3, 6)
    relay.deaf = False
    n.world.mounts = n.world.mounts[:-1]
