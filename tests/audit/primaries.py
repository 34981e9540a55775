"""Changes of the primary region: planned moves under the load, and a promotion in a small cluster of its own."""

import os
import subprocess
import threading
import time
from fcntl import LOCK_EX, LOCK_NB
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pieces
from checks import PRIMARY
from clients import Failed, Process, now
from faults import Nemesis
from finales import saved, settle, succeeds, survives
from restores import small_cluster
from rig import BINARY, within
from rounds import REGIONS, Round, need

ANEW = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
DIRECTORIES = 4  # of each kind, so that most moves join two shards


def interrupt(n: Nemesis, region: str, *args: str) -> None:
    """Starts an operator's command, and kills it at some point."""
    n.note("interrupt", *args)
    quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    command = subprocess.Popen([BINARY, *args], env=n.cluster.env(region), **quiet)
    n.wait(0.1, 2)
    command.kill(), command.wait()


def move(n: Nemesis, old: str, new: str, is_disturbed: bool) -> bool:
    t0, words = now(), ("admin", "move-primary", new)
    n.record.add("sync", region=old, t0=t0, t1=t0)  # it has shown all that came before
    if is_disturbed:
        interrupt(n, new, *words)
        victim = n.a_set(n.random.choice([old, new]))[0]
        n.kill(victim, reboot=n.random.random() < 0.5), n.start(victim)
    n.note(*words)
    has_moved = succeeds(n, "F1", "primary-not-moved", *words, region=new)
    n.record.add("move", to=new, t0=t0, t1=now() if has_moved else float("inf"))
    is_whole = has_moved and n.healthy()
    n.serves()
    if is_disturbed:
        n.record.add("fault", name="interrupted-move", t0=t0, t1=now(), bears_on=["F2"])
    else:
        n.record.add("smooth", promise="F1", name="move-of-the-primary", t0=t0, t1=now())
    return is_whole


def tour(n: Nemesis) -> None:
    """The primary goes to each other region and back. Each move meets a locked file with unsaved bytes."""
    stops, disturbed = [PRIMARY, *n.random.sample(REGIONS[1:], 2), PRIMARY], n.random.randrange(3)
    for number, (old, new) in enumerate(zip(stops, stops[1:])):
        time.sleep(5)
        with Round(n.world, "locks") as r:
            holder, rival = r.processes(2)
            need(holder.mkdir("")), need(holder.replace("f", r.piece(60_000)))
            fd, written = holder.open("f", os.O_RDWR | os.O_TRUNC), [r.piece()]
            holder.sys("flock", fd, LOCK_EX), holder.put(fd, written)
            if not move(n, old, new, number == disturbed):
                return
            end = rival.attempt("flock", rival.open("f", os.O_RDWR), LOCK_EX | LOCK_NB)
            closed = holder.change("replace", "f", "close", fd, pieces=written, locked_since=0)["end"]
            r.commands(new)[0].read("f")
            if number != disturbed:
                n.record.saw("move-drops-a-lock", "F1", value=[end, closed], due=["EAGAIN", "ok"], round=r.name)


class Publisher:
    """Saves numbered files in `a`, and moves each to `b`, until a step fails."""

    def __init__(self, mount: Path, region: str, size: int) -> None:
        self.name, self.region, self.size = f"{region}{size}", region, size
        self.process = Process(None, SimpleNamespace(point=mount, region=region, cache=0))
        self.steps, self.end = 0, "ok"

    def path(self, place: str, number: int) -> str:
        return f"/t/{place}{number % DIRECTORIES}/{self.name}-{number}"

    def contents(self, number: int) -> list[str]:
        return [f"{self.name}-{number}:{self.size}"]

    def run(self, over: threading.Event) -> None:
        process = self.process
        try:
            while not over.wait(0.03):
                draft, final = (f"{process.point}{self.path(place, self.steps // 2)}" for place in "ab")
                fd = process.sys("open", draft, ANEW, 0o644)
                process.put(fd, self.contents(self.steps // 2)), process.sys("close", fd)
                self.steps += 1
                process.sys("rename", draft, final)
                self.steps += 1
        except Failed as failure:
            self.end = failure.errno
        process.leave()

    def files(self, steps: int) -> dict[str, list[str]]:
        """What that many steps leave."""
        numbers = range((steps + 1) // 2)
        return {self.path("ab"[number < steps // 2], number): self.contents(number) for number in numbers}

    def places(self, tree: set[str]) -> list[str]:
        """For each of its files, up to the last that is listed, the kinds of directory that list it."""
        found = ["".join(p for p in "ab" if self.path(p, number) in tree) for number in range(self.steps // 2 + 1)]
        return ",".join(found).rstrip(",").split(",") if any(found) else []


def listed(n: Nemesis, region: str) -> set[str]:
    return {entry["path"] for entry in n.cluster.json("ls", "-R", "/t", region=region) if entry["kind"] == "file"}


def watch(n: Nemesis, region: str, over: threading.Event, trees: list[set[str]]) -> None:
    while not over.wait(0.05):
        trees.append(set(n.cluster.attempt("ls", "-R", "--json", "/t", region=region).stdout.decode().split('"')))


def lose_primary(n: Nemesis, publishers: list[Publisher], successor: str, lives_on: bool) -> list[set[str]] | None:
    """Promotes `successor` while all regions publish. If that succeeds, gives the trees that the survivors showed before."""
    over, promoting, trees = threading.Event(), threading.Event(), []
    threads = [n.world.spawn(publisher.run, over) for publisher in publishers]
    threads += [n.world.spawn(watch, n, region, promoting, trees) for region in REGIONS[1:]]
    n.wait(3, 5)
    with n.paused(*(name for region in REGIONS[1:] for name in n.named(role="storage", region=region))):
        saved(n, "/replaced"), n.cluster.run("sync", region=successor)
        n.cluster.dev("cut", PRIMARY) if lives_on else n.kill(*n.named(region=PRIMARY), reboot=True)
    n.wait(1, 3)
    promoting.set()
    words = "admin", "promote", successor, "--lost", PRIMARY, "--yes"
    if n.random.random() < 0.5:
        interrupt(n, successor, *words)
        victim = n.a_set(n.random.choice(REGIONS[1:]))[0]
        n.kill(victim), n.start(victim)
    is_promoted = succeeds(n, "F3", "not-promoted", *words, region=successor)
    over.set()
    for thread in threads:
        thread.join()
    return trees if is_promoted else None


def judge_lost_files(n: Nemesis, successor: str, files: dict[str, list[str]], old: list[str]) -> None:
    lost = {it["path"]: it for it in n.cluster.json("admin", "lost-files", "--timeout", "15s", region=successor)}
    all(
        survives(n, "F6", "lost-file-not-named", successor, path, due, 30)
        for path, due in files.items()
        if path not in lost
    )
    for path in ["/replaced", *sorted(lost)[-3:]]:
        code = n.cluster.attempt("cat", path, "--timeout", "2s", region=successor).returncode
        n.record.saw("lost-files-is-wrong", "F6", value=[path in lost, code], due=[True, 75], path=path)
    if "/replaced" in lost:
        done = n.cluster.attempt("cat", "--at", lost["/replaced"]["last_readable"], "/replaced", region=successor)
        n.record.saw("last-readable-version-is-not", "F6", value=pieces.decode(done.stdout), due=old)


def promotion(world: Any) -> None:
    """The primary dies, or is cut off and writes on. Another is promoted, and the old one returns and rejoins."""
    t0 = now()
    with small_cluster(world, "--storage-nodes", 3, "--shards", 8, "--meta-nodes", 3 + 3 * (world.seed % 2)) as n:
        cluster, successor, lives_on = n.cluster, n.random.choice(REGIONS[1:]), n.random.random() < 0.5
        cluster.run("mkdir", "-p", *(f"/t/{place}{number}" for place in "ab" for number in range(DIRECTORIES)))
        old, mounts = saved(n, "/replaced"), {it: cluster.mount(it, "--spool", cluster.root) for it in REGIONS}
        settle(n)
        done = cluster.attempt(
            "admin", "promote", successor, "--lost", PRIMARY, "--yes", "--timeout", "2s", region=successor
        )
        n.record.saw("promoted-beside-the-primary", "F3", value=done.returncode, due=1)
        publishers = [Publisher(mounts[region], region, size) for region in REGIONS for size in (100, 5000)]
        if (trees := lose_primary(n, publishers, successor, lives_on)) is None:
            return

        tree, files, given_up = listed(n, successor), {}, {}
        for it in publishers:
            kept, shown = it.places(tree), max(map(it.places, trees), default=[])
            facts = dict(writer=it.name, kept=kept, shown=shown, steps=it.steps, end=it.end)
            n.record.saw("promotion-keeps-no-cut", "F4", survives=it.region != PRIMARY, **facts)
            files.update(it.files(len(kept) + kept.count("b")))
            given_up.update(it.files(it.steps - it.steps % 2) if it.region == PRIMARY else {})
        for region in REGIONS[1:]:
            is_made = within(30, lambda at=f"{mounts[region]}/{region}": not subprocess.call(["mkdir", "-p", at]))
            n.record.duty("F3", "mount-does-not-follow-a-promotion", is_made, region)
        judge_lost_files(n, successor, files, old)

        cluster.dev("heal") if lives_on else n.start(*n.named(region=PRIMARY))
        for number in range(3):
            cluster.attempt("put", "-", f"/t/a0/late{number}", "--timeout", "2s", data=b"late"), time.sleep(1)
        for region in REGIONS[1:]:
            cluster.run("sync", region=region)
            n.record.saw("old-primary-changes-a-survivor", "F5", value=sorted(listed(n, region) ^ tree), due=[])

        export, files["/newer"] = cluster.root / "export", saved(n, "/newer", successor)
        if succeeds(n, "F7", "not-rejoined", "admin", "rejoin", PRIMARY, "--export", export, "--yes", region=successor):
            found = {f"/{it.relative_to(export)}": pieces.decode(it.read_bytes()) for it in export.glob("t/*/*")}
            missed = [path for path, due in given_up.items() if path not in tree and found.get(path) != due]
            n.record.saw("export-misses-a-file", "F7", value=missed, due=[])
            n.healthy()
            for region in REGIONS:
                succeeds(n, "F7", "no-copies-after-rejoining", "sync", "--contents", region=region)
                n.record.saw("rejoining-changes-the-tree", "F7", value=sorted(listed(n, region) ^ tree), due=[])
            region = n.random.choice(REGIONS)
            all(survives(n, "F7", "file-lost-after-rejoining", region, path, due) for path, due in files.items())
            succeeds(n, "F7", "check-after-rejoining", "check", "--contents", region=region)
    world.record.add("fault", name="promotion", t0=t0, t1=now())
