"""Directory policies: rounds of files that are kept in few regions or expire, and a small cluster whose regions are taken away."""

import concurrent.futures
import json
import posixpath
import time
from typing import Any

from clients import TOP, Client, Command, Failed, now
from faults import TIMEOUT, Nemesis
from finales import saved, succeeds, survives, wipe
from gateways import INTRUDER
from lifetimes import PATIENCE
from restores import small_cluster
from rig import within
from rounds import REGIONS, Round, need, story
from sharing import copy, link

LIFETIME = 10  # seconds


def set_policy(command: Command, path: str, *flags: str, **fields: object) -> dict:
    return command.change("policy", path, "policy", "set", command.full(path), *flags, **fields)


def spelled(regions: set[str]) -> str:
    return ",".join(sorted(regions)) or "none"


class Placed:
    """What one client at a time has done to a round's files, and so which regions must and may hold each."""

    def __init__(self, r: Round) -> None:
        self.r, self.policies, self.must, self.pieces, self.origins = r, {"": set(REGIONS)}, {}, {}, {}
        self.may = {}  # by the first name of the bytes, which links and copies share

    def wanted_at(self, path: str) -> set[str]:
        while path not in self.policies:
            path = posixpath.dirname(path)
        return self.policies[path]

    def widen(self, path: str, *regions: str) -> None:
        self.must[path] = {*self.must.get(path, ()), *regions, *self.wanted_at(path)}
        self.may.setdefault(self.origins.setdefault(path, path), set()).update(self.must[path])

    def client(self, *kinds: Client) -> Client:
        """One of them, in a region that has caught up."""
        client = self.r.random.choice(kinds)
        need(self.r.commands(client.region)[0].sync())
        return client

    def set(self, directory: str, regions: set[str]) -> None:
        need(set_policy(*self.r.commands(None), directory, "--regions", spelled(regions)))
        self.policies[directory] = regions
        for path in self.must:
            self.widen(path)

    def create(self, path: str) -> None:
        r = self.r
        writer = self.client(*r.processes(2), *r.commands(None), *r.pythons(None), r.s3())
        piece = f"p{next(r.record.numbers)}:{r.random.choice([2000, 50_000, 400_000])}"
        self.pieces[path] = need(writer.replace(path, piece))["pieces"]
        self.widen(path, writer.region)

    def append(self, path: str) -> None:
        writer = self.client(*self.r.processes(3))
        self.pieces[path] += need(writer.append(path, f"p{next(self.r.record.numbers)}:3000"))["pieces"]
        self.widen(path, writer.region)

    def move(self, path: str, to: str) -> None:
        need(self.client(*self.r.processes(2), *self.r.commands(None)).rename(path, to))
        for table in self.policies, self.must, self.pieces, self.origins:
            for old in [it for it in table if f"{it}/".startswith(f"{path}/")]:
                table[to + old[len(path) :]] = table.pop(old)
        for file in self.must:
            self.widen(file)

    def share(self, path: str, to: str, is_link: bool) -> None:
        client = self.client(*self.r.processes(2), *self.r.commands(None))
        need(link(client, path, to) if is_link else copy(client, path, to, self.pieces[path]))
        self.origins[to], self.pieces[to] = self.origins[path], list(self.pieces[path])
        self.widen(to)
        self.may[self.origins[to]].add(client.region)

    def holders(self, command: Command, path: str, **fields: object) -> dict:
        with command.call("holders", path, may=sorted(self.may[self.origins[path]]), **fields) as call:
            command.run("sync")
            call["value"] = json.loads(command.run("stat", "--json", command.full(path))).get("regions")
            if call["value"] is None:  # the file's home has not answered in time
                call["end"] = "maybe"
        return need(call)

    def settle(self, path: str) -> None:
        """`sync --contents`, and what `stat` says just afterwards."""
        (command,), counts = self.r.commands(None), [len(self.must[path]), len(self.may[self.origins[path]])]
        with command.call("settle", path, counts=counts, value="safe") as call:
            try:
                command.run("sync", "--contents", command.full(path))
            except Failed as failure:
                if failure.errno != "exit 1":
                    raise
                call.update(value="alone", said=failure.said)
        is_safe = need(call)["value"] == "safe"
        self.holders(command, path, due=sorted(self.wanted_at(path)) * is_safe, least=1 + is_safe)

    def await_copies(self, path: str) -> None:
        (command,), since = self.r.commands(None), now()
        while not self.must[path] <= set(
            self.holders(command, path, owed=sorted(self.must[path]), since=since)["value"]
        ):
            if now() > since + PATIENCE + 5:
                return
            time.sleep(2)


@story
def placed(r: Round) -> None:
    """Files are written in scratch. They are moved, appended to, linked and copied, their directory is moved, and policies change."""
    r.set_up(["s", "s/d", "one", "two", "all"])
    it = Placed(r)
    it.set("s", set()), it.set("one", {r.random.choice(REGIONS)}), it.set("two", set(r.random.sample(REGIONS, 2)))
    user = r.commands(None)[0].become(INTRUDER)
    set_policy(user, "s", "--regions", "all", forbidden=["J9", "user-sets-a-policy"])
    for path in "s/f", "s/g", "s/d/h":
        it.create(path)
    linked, home = set(), "s/d"
    for turn in range(5):
        path, place = r.random.choice(sorted(it.must)), r.random.choice(["s", "one", "two", "all"])
        step, to = r.random.choice(["move", "carry", "append", "link", "copy", "set"]), f"{place}/n{turn}"
        if step == "move":
            it.move(path, path := to)
        elif step == "carry":
            it.move(home, home := to)
            path = next((file for file in it.must if file.startswith(f"{home}/")), None)
        elif step == "append" and it.origins[path] not in linked:
            it.append(path)
        elif step in ("link", "copy"):
            linked.update([it.origins[path]] * (step == "link"))
            it.share(path, path := to, step == "link")
        elif step == "set":
            it.set(r.random.choice(["s", home]), set(r.random.sample(REGIONS, r.random.randrange(3))))
        if path:
            r.random.choice([it.settle, it.settle, it.await_copies])(path)
            r.commands(None)[0].read(path)


def look(command: Command, **fields: object) -> set[str]:
    """The names of the files now, wherever the primary is."""
    with command.call("tree", "", **fields) as call:
        command.run("sync")
        call.update(value=command.entries("", "-R"), fresh=True)
    return {posixpath.basename(path) for path, *_ in call.get("value", ())}


@story
def expiring(r: Round) -> None:
    """Just as files are due, each is moved out, changed, or loses its policy. One is left to expire, and is restored."""
    witness = r.set_up(["t", "t/d", "t/e", "t/keep", "u", "v", "w"])
    (command,), (mover, appender), after = r.commands(None), r.processes(2), ("--expire-after", f"{LIFETIME}s")
    for directory in "tuvw":
        need(set_policy(command, directory, *after))
    need(set_policy(command, "t/keep", "--expire-after", "never"))
    for path in "old t/keep/kept t/moved t/d/carried t/appended u/spared v/lifted w/renewed t/e/left".split():
        witness.marks = {"ages": {posixpath.basename(path): None if path in ("old", "t/keep/kept") else LIFETIME}}
        due = need(witness.replace(path, r.piece(20_000)))["pieces"]  # of the last file
    witness.marks, born = {}, now()

    def aging(client: Client, name: str, lifetime: int | None) -> Any:
        client.marks = {"ages": {name: lifetime}}
        return client

    def other(name: str, lifetime: int | None) -> Command:
        return aging(*r.commands(None, stalls=True), name, lifetime)

    def at_the_deadline(step: Any) -> None:
        time.sleep(max(0, born + LIFETIME + r.random.uniform(-2, 3) - now()))
        step(), look(*r.commands(None))

    steps = [
        lambda: aging(mover, "moved", None).rename("t/moved", "moved"),
        lambda: other("carried", None).rename("t/d", "d"),
        lambda: other("old", LIFETIME).rename("old", "t/old"),
        lambda: aging(appender, "appended", LIFETIME).append("t/appended", r.piece(2000)),
        lambda: set_policy(other("spared", None), "u", "--expire-after", "never"),
        lambda: other("lifted", None).change("policy", "v", "policy", "remove", command.full("v")),
        lambda: set_policy(other("renewed", LIFETIME), "w", *after),
    ]
    threads = [r.world.spawn(at_the_deadline, step) for step in steps]
    while (now() < born + 2 * LIFETIME + 5) | ("left" in look(command)) and now() < born + LIFETIME + PATIENCE + 5:
        time.sleep(1.5)
    for thread in threads:
        thread.join()
    if r.world.retention > 600 and (names := look(command)) and "left" not in names:
        restore = aging(*r.commands(command.region), "left", LIFETIME).restore("t/e/left")
        if need(restore) and (read := command.read("t/e/left"))["end"] == "ok":
            r.record.saw("expired-file-comes-back-changed", "J8", value=read["value"], due=due)
        look(command)


def lift(n: Nemesis) -> None:
    """Removes every policy. All files must then reach all regions, which the finales rely on."""
    paths = [policy["path"] for policy in n.cluster.json("policy", "list")]
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda path: succeeds(n, "J9", "policy-not-removed", "policy", "remove", path), paths))
    if paths:
        succeeds(n, "J4", "lifted-files-not-copied", "sync", "--contents", TOP)


def narrow_regions(world: Any) -> None:
    """Scratch is published while nodes are killed. Each region must serve alone just what `stat` says. Then one is retired."""
    t0 = now()
    with small_cluster(world, "--storage-nodes", 3, "--shards", 8, "--rtt", 20) as n:
        cluster, (target, leaver), files = n.cluster, n.random.sample(REGIONS[1:], 2), {}
        cluster.run("mkdir", "-p", "/s/job", "/p")
        cluster.run("policy", "set", "/s", "--regions", "none"), cluster.run("policy", "set", "/p", "--regions", target)
        for region in REGIONS:
            for directory, to in ("/s", "/s"), ("/s/job", "/p/job"):
                files[f"{to}/{region}"] = saved(n, f"{directory}/{region}", region, 60_000)
        victims = [n.a_set("east")[0], n.named(role="storage", region=target)[0]]
        n.meanwhile(lambda: within(TIMEOUT, lambda: cluster.attempt("mv", "/s/job", "/p/job").returncode < 2), victims)
        n.healthy()
        done = cluster.attempt("sync", "--contents", "/p", "--timeout", f"{TIMEOUT}s")
        named = [path for path in files if path.encode() in done.stdout + done.stderr]
        n.record.saw("sync-names-other-files", "J4", value=[done.returncode, named], due=[1, [f"/p/job/{target}"]])

        holders = {path: sorted(cluster.json("stat", path)["regions"]) for path in files}
        due = {path: sorted({posixpath.basename(path), *[target] * path.startswith("/p")}) for path in files}
        n.record.saw("file-is-kept-elsewhere", "J1", value=holders, due=due)
        all(survives(n, "J3", "narrow-file-unreadable", at, *file) for at in REGIONS for file in files.items())
        for region in REGIONS:
            others = [name for name in n.named(role="storage") if n.nodes[name]["region"] != region]
            own = n.named(role="storage", region=region)
            n.kill(*others, *own), n.start(*own)  # which forget the spans that they have fetched for readers
            for path in [path for path in files if region in holders[path]]:
                survives(n, "J3", "holder-cannot-serve-alone", region, path, files[path], 30)
            absent = n.random.choice([path for path in files if region not in holders[path]])
            code = cluster.attempt("cat", absent, "--timeout", "2s", region=region).returncode
            n.record.saw("unwanted-region-has-the-bytes", "J1", value=code, due=75, path=absent, region=region)
            n.start(*others)
        if n.healthy() and n.admin("retire-region", leaver):
            wipe(n, *n.named(region=leaver))
            all(survives(n, "J6", "retirement-loses-a-narrow-file", "east", *file) for file in files.items())
            succeeds(n, "J6", "check-after-retirement", "check", "--contents")
    world.record.add("fault", name="narrow-regions", t0=t0, t1=now())
