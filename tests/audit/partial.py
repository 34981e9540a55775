"""Faults in which a node half works: its disk hangs or fails, or it reaches only its own region."""
import contextlib, re, struct, subprocess, threading, time
from pathlib import Path

from clients import Failed, now
from faults import TIMEOUT, fault
from rig import BINARY, given
from rounds import REGIONS, Round

AILMENTS = ["well", "hangs", "fails", "reads fail", "flaky"]  # as in sick_disk.c


def infect(switch, ailment):
    with open(switch, "r+b") as file:
        file.write(struct.pack("I", AILMENTS.index(ailment)))


def cure_all(cluster):
    for switch in cluster.root.glob("sick-*"):
        infect(switch, "well")


def library(n, name):
    built = n.cluster.root / f"{name}.so"
    if not built.exists():
        given(subprocess.run(["cc", "-shared", "-fPIC", "-o", built, Path(__file__).with_name(f"{name}.c")]).returncode == 0, "no C compiler")
    return built


@contextlib.contextmanager
def sick(n, ailment, *names):
    """These nodes' disks have the ailment meanwhile. A node may stop for it, and is then started again every second, as systemd would."""
    preload, switch, over = library(n, "sick_disk"), n.cluster.root / f"sick-{next(n.record.numbers)}", threading.Event()
    switch.write_bytes(bytes(8))

    def start(name):
        env = dict(n.cluster.env(), LD_PRELOAD=str(preload), SICK_DISK=str(switch))
        subprocess.run([BINARY, "dev", "start", n.cluster.dir, name], env=env, capture_output=True)

    def supervise(name):
        while not over.wait(1):
            start(name)

    for name in names:
        n.kill(name)
        start(name)
    n.healthy()
    n.wait(3, 6)  # for leaderships to go back
    n.note("disk", ailment, *names)
    infect(switch, ailment)
    supervisors = [n.world.spawn(supervise, name) for name in names]
    yield lambda: struct.unpack("II", switch.read_bytes())[1]
    infect(switch, "well")
    n.note("disk well, after", struct.unpack("II", switch.read_bytes())[1], "calls met it")
    time.sleep(3)
    over.set()
    for thread in supervisors:
        thread.join()
    n.start(*(node["name"] for node in n.cluster.nodes() if node["name"] in names and not node["pid"]))
    n.down.difference_update(names)


def copies_arrive(n, region, tag):
    """New files of another region reach this one, and can be read there."""
    with Round(n.world, "synced") as r:
        (writer,), (reader,) = r.commands(n.random.choice([other for other in REGIONS if other != region])), r.commands(region)
        if writer.mkdir("")["end"] == "ok":
            paths = [path for path in "abcdefgh" if writer.create(path, f"p{next(r.record.numbers)}:1200000")["end"] == "ok"]
            try:
                reader.run("sync", "--contents", "--timeout", f"{TIMEOUT}s")
                said = [call["said"] for call in map(reader.read, paths) if call["end"] != "ok"]
            except Failed as failure:
                said = [failure.said]
            n.record.duty("P6b", tag, not said, f"{region}: {said}")


@fault(2, "O1")
def sick_storage_disk(n):
    region, ailment = n.random.choice(REGIONS), n.random.choice(["hangs", "hangs", "fails", "reads fail"])
    with sick(n, ailment, n.random.choice(n.named(role="storage", region=region))) as calls_met:
        n.serves(tag="no-service-with-a-sick-storage-disk")
        if calls_met():
            n.status("ok-with-a-sick-storage-disk", "degraded", "failing", timeout=TIMEOUT)
        copies_arrive(n, region, "no-copies-with-a-sick-storage-disk")


@fault(2)
def sick_metadata_disk(n):
    ailment = n.random.choice(["hangs", "hangs", "fails"])
    with sick(n, ailment, n.a_set(n.region())[0]) as calls_met:
        n.wait(2, 4)
        n.serves(tag="no-service-with-a-sick-metadata-disk")
        n.flood()
        if calls_met():
            n.status("ok-with-a-sick-metadata-disk", "degraded", "failing", timeout=TIMEOUT)
        n.wait(0, 10)


@fault(1.5, "P6d")
def flaky_metadata_disks(n):
    """One sync in twenty gives EIO on all nodes of a set, as on storage that they share. They may stop meanwhile."""
    with sick(n, "flaky", *n.a_set(n.region())):
        n.wait(10, 25)


@fault(2)
def lose_route(n):
    """One node cannot connect to the other regions, and perhaps they not to it. The rest of its region can, so all goes on."""
    region, role = n.random.choice(REGIONS), n.random.choice(["meta", "meta", "storage"])
    victim = n.random.choice(n.named(role=role, region=region))
    abroad = [name for name in n.named(role=role) if n.nodes[name]["region"] != region] if n.random.random() < 0.5 else []
    files = {name: n.cluster.dir / "nodes" / f"{name}.toml" for name in [victim, *abroad]}
    texts = {name: file.read_text() for name, file in files.items()}

    def restart_with(text_of):
        n.kill(*files)
        for name, file in files.items():
            file.write_text(text_of(name))
        n.start(*files)

    def without_route(name):
        dialled = r"[\d.:]+" if name == victim else re.escape(n.nodes[victim]["address"])
        return re.sub(rf'(?m)^("{dialled}" = "[\d.]+):\d+"$', r'\1:9"', texts[name])

    restart_with(without_route)
    n.note("no route from", victim, "nor to it" * bool(abroad))
    time.sleep(15)
    if role == "storage":
        copies_arrive(n, region, "no-copies-without-one-route")
    else:
        deadline, ends = now() + TIMEOUT, []
        while ends[-15:] != ["ok"] * 15 and now() < deadline:
            with Round(n.world, "service") as r:
                ends.append(r.commands("west" if region == "east" else region)[0].mkdir("")["end"])
            time.sleep(0 if ends[-1] == "ok" else 1)
        tag = f"writes-fail-without-one-{'voter' if region == 'east' else 'learner'}s-route"
        n.record.duty("P6b", tag, ends[-15:] == ["ok"] * 15, f"{victim}: {ends[-15:]}")
        if ends[-15:] == ["ok"] * 15:
            n.serves(tag="no-service-without-one-route")
            for other in REGIONS:
                done = n.cluster.attempt("sync", "--timeout", f"{TIMEOUT}s", region=other)
                n.record.duty("P6b", "no-updates-without-one-route", done.returncode == 0, f"{victim}, {other}: {done.stderr.decode()[-200:]}")
    restart_with(texts.get)
