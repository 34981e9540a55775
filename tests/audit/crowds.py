"""Crowds of writers in the background. Floods and short stalls, which may fail no call, and what `top` says of a flood."""

import json
import random
import subprocess
from pathlib import Path
from typing import Any

from clients import now
from faults import Nemesis, fault
from rig import BINARY, within
from rounds import REGIONS

FLOODER = 1003


def write_in_crowds(world: Any, name: int | str) -> None:
    """A crowd visits one region after another. While it stays, all clients there send their occasional writes by datagram."""
    draw = random.Random(f"{world.seed} crowd {name}")
    while not world.ending.wait(1):
        number, region = next(world.record.numbers), draw.choice(REGIONS)
        rate = 150 * len(world.cluster.nodes(role="meta", region=region)) + 150
        flags = ["--top", f"/crowd-{number}", "--seed", number, "--rate", rate, "--clients", rate // 5, "--threads", 2]
        flags += ["--duration", "30s", "--warm-up", "1s", "--region", region, "--json"]
        words = [BINARY, "bench", "run", Path(__file__).with_name("writers.toml"), *map(str, flags)]
        with open(world.out / "bench.log", "a") as log:
            done = subprocess.run(words, env=world.everywhere(), stdout=subprocess.PIPE, stderr=log)
        report = json.loads(done.stdout or "{}")
        world.record.add("bench", calls=sum(op["count"] for op in report.get("ops", {}).values()), crowd=region)
        world.record.duty("P6c", "crowd-crashed", done.returncode in (0, 1, 69, 74, 75), f"exit {done.returncode}")
        said = f"/crowd-{number} in {region}: {report.get('wrong_examples')}"
        world.record.duty("X11", "crowd-found-wrong-answers", not report.get("wrong_answers"), said)


@fault(2)
def stutter(n: Nemesis) -> None:
    """One metadata node after another stalls for about as long as it takes to elect another, or for a lease to end."""
    t0 = now()
    for _ in range(25):
        with n.paused(n.a_set(n.region())[0]):
            n.wait(0.02, 0.4)
        n.wait(0.1, 0.5)
    n.record.add("smooth", promise="Q1", name="stutter", t0=t0, t1=now())


@fault(1)
def hammer(n: Nemesis) -> None:
    """One user keeps thousands of lookups and moves open at once."""
    t0, top, credential = now(), f"/hammer-{next(n.record.numbers)}", n.world.credential(FLOODER)
    n.cluster.run("mkdir", top), n.cluster.run("chmod", "777", top)
    n.cluster.run("sync", region=(region := n.region()))
    n.note("hammer", region)

    def start(op: str, open_calls: int) -> subprocess.Popen:
        flags = ["--top", f"{top}/{op}", "--duration", "10s", "--in-flight", open_calls, "--threads", 2, "--json"]
        words = [BINARY, "--cluster", credential, "bench", "op", op, *map(str, flags)]
        return subprocess.Popen(words, env=n.cluster.env(region), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def is_named() -> bool:
        users = json.loads(n.cluster.attempt("top", "--json").stdout or "{}").get("users", ())
        return FLOODER in [user["uid"] for user in users]

    floods = [start("lookup", 16_000), start("move", 2000)]
    n.record.saw("top-misses-a-flood", "T6", value=within(30, is_named), due=True)
    shown = n.cluster.attempt("--cluster", credential, "top", "--json").stdout.decode()
    n.record.saw("top-serves-a-user", "T6", value=shown[:200], due="")
    for flood in floods:
        report = json.loads(flood.communicate()[0] or "{}")
        n.record.saw("flood-gets-wrong-answers", "Q2", value=report.get("wrong_answers"), due=0)
    n.record.add("smooth", promise="Q2", name="flood", t0=t0, t1=now())
