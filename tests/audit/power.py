"""Power cuts, after which a voter's data, its high-water mark or both are old, or a machine stays down. With and without `--trust-marks`."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from clients import now
from faults import TIMEOUT, Nemesis, fault, page
from rig import within
from rounds import REGIONS, Round

PARTS = {"data": ["data_dir"], "mark": ["mark_dir"], "both": ["data_dir", "mark_dir"]}


@contextlib.contextmanager
def trusted(n: Nemesis) -> Iterator[None]:
    """The fault must end with all nodes running."""
    n.admin("set", "--trust-marks", "true")
    n.healthy()
    yield
    n.healthy()
    n.admin("set", "--trust-marks", "false")


def take_image(n: Nemesis, name: str, what: str) -> dict[str, Path]:
    copies = {n.nodes[name][part]: n.cluster.root / f"image-{part}" for part in PARTS[what]}
    n.kill(name)
    for directory, copy in copies.items():
        subprocess.run(["cp", "-a", directory, copy], check=True)
    n.start(name)
    n.healthy()
    return copies


def new_files(n: Nemesis, region: str) -> list[Round]:
    """Each is in a directory of its own, so that every replica set has some."""
    rounds = [Round(n.world, "synced") for _ in range(6)]

    def save(r: Round) -> None:
        (command,) = r.commands(region)
        if command.mkdir("")["end"] == "ok":
            command.create("f", r.piece(200))

    for thread in [n.world.spawn(save, r) for r in rounds]:
        thread.join()
    return rounds


def look(n: Nemesis, rounds: list[Round], region: str) -> None:
    for thread in [n.world.spawn(r.commands(region)[0].read, "f", "--timeout", "6s") for r in rounds]:
        thread.join()


def come_back_old(n: Nemesis, voters: list[str], what: str, image: dict[str, Path]) -> None:
    """Files are saved by a bare majority, and the set loses power. The first voter returns from `image`, with those that missed the files.

    They are a majority, and must not serve their past. The rest then return.
    """
    victim, stale, keepers = voters[0], voters[1 : len(voters) // 2 + 1], voters[len(voters) // 2 + 1 :]
    n.kill(*stale)
    rounds = new_files(n, "east")
    n.kill(*voters, reboot=True)
    n.note("roll back", what, "of", victim)
    for directory, copy in image.items():
        shutil.rmtree(directory)
        copy.rename(directory)
    n.start(victim, *stale)
    n.wait(2, 4)
    look(n, rounds, "east")
    if what == "data":
        done = n.cluster.attempt("admin", "vouch", victim, *stale)
        n.record.saw("vouch-takes-a-known-loss", "O10", value=done.returncode, due=1, said=done.stderr.decode()[-300:])
    n.start(*keepers)
    n.healthy()
    look(n, rounds, "east")


def roll_back(n: Nemesis, what: str) -> None:
    voters = n.a_set("east")
    come_back_old(n, voters, what, take_image(n, voters[0], what))


@fault(1, "P6a O13")
def old_data(n: Nemesis) -> None:
    roll_back(n, "data")


@fault(1, "P6a O13")
def old_mark(n: Nemesis) -> None:
    roll_back(n, "mark")


@fault(1, "P6a O13")
def old_machine(n: Nemesis) -> None:
    roll_back(n, "both")


@fault(1, "P6a O13")
def old_data_trusted(n: Nemesis) -> None:
    with trusted(n):
        roll_back(n, "data")


@fault(1, "P6a O13")
def old_mark_trusted(n: Nemesis) -> None:
    with trusted(n):
        roll_back(n, "mark")


@fault(1, "P6a O13")
def old_machine_once_trusted(n: Nemesis) -> None:
    """The image is made while marks are trusted, and says so. The operator takes back her word before it is restored."""
    voters = n.a_set("east")
    with trusted(n):
        image = take_image(n, voters[0], "both")
    come_back_old(n, voters, "both", image)


@fault(1.5)
def power_cut_trusted(n: Nemesis) -> None:
    """Every node loses power, and in each region a machine with a metadata node and a storage node stays down. Writes go on with no operator."""
    down = [n.a_set(region)[0] for region in REGIONS]
    down += [n.random.choice(n.named(role="storage", region=region)) for region in REGIONS]
    with trusted(n):
        rounds = new_files(n, n.random.choice(REGIONS))
        n.kill(*n.nodes, reboot=True)
        n.start(*(name for name in n.nodes if name not in down))
        started = now()
        n.serves("O4", "no-service-with-trusted-marks")
        n.note(f"every region has saved a file, {now() - started:.1f} s after the start")
        look(n, rounds, "east")
        n.start(*down)


@fault(1)
def two_voters_fail(n: Nemesis) -> None:
    """With trusted marks a voter reboots soon after another has died."""
    dead, rebooted, *_ = n.a_set("east")
    with trusted(n):
        n.kill(dead)
        n.wait(3, 5)
        n.kill(rebooted, reboot=True)
        n.start(rebooted)
        n.serves("O4", "no-service-with-a-majority", timeout=60)
        n.start(dead)


@fault(1, shape="five-voters")
def reboot_five_in_turn(n: Nemesis) -> None:
    """By default, one of five voters is dead, and each of the others reboots once the last is healthy again."""
    dead, *others = n.a_set("east")
    n.kill(dead)
    for name in others:
        n.kill(name, reboot=True)
        n.start(name)
        is_back = within(TIMEOUT, lambda name=name: page(n.nodes[name], "health")[0] == 200)
        if not n.record.duty("O4", "voter-does-not-catch-up-beside-a-dead-one", is_back, name):
            break
    n.serves("O4", "no-service-after-reboots-in-turn")
    n.start(dead)


@fault(1.5, "P7b")
def cut_and_power_off(n: Nemesis) -> None:
    """A cut-off region loses power, and its storage nodes stay down. With trusted marks a metadata node does too. It shows its own last writes."""
    region, is_trusted = n.random.choice(REGIONS[1:]), n.random.random() < 0.5
    down = n.named(role="storage", region=region) + n.a_set(region)[:is_trusted]
    with trusted(n) if is_trusted else contextlib.nullcontext():
        rounds = new_files(n, region)
        with n.cut(region, only=False):
            n.kill(*n.named(region=region), reboot=True)
            n.start(*(name for name in n.named(region=region) if name not in down))
            calls = [r.commands(region)[0].stat("f") for r in rounds[:2]]
            n.record.duty("P5a", "no-reads-after-a-power-cut", calls[-1]["end"] != "EAGAIN", f"{region}: {calls[-1]}")
            look(n, rounds, region)
        n.start(*down)


@fault(1)
def cut_and_two_followers_fail(n: Nemesis) -> None:
    """With trusted marks, in a region that is cut off, one metadata node is dead and another reboots."""
    dead, rebooted, *_ = n.a_set("west")
    with trusted(n):
        synced = n.saved_and_synced("east", "west")
        with n.cut("west", only=False):
            n.kill(dead)
            n.kill(rebooted, reboot=True)
            n.start(rebooted)
            n.readable(synced, ["west"], "P5a")
        n.start(dead)
