"""A small cluster is backed up while all regions write and nodes are killed. Then it is purged and destroyed, and the backup is read."""

import os
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

import pieces
from clients import now
from exports import entries
from faults import TIMEOUT, Nemesis
from finales import saved, succeeds, wipe
from primaries import DIRECTORIES, Publisher, interrupt
from restores import small_cluster
from rig import given, within
from rounds import REGIONS

ALL = ("--timeout", f"{TIMEOUT}s")


def plant(n: Nemesis, mounts: dict[str, Path]) -> dict[str, list[str] | None]:
    """Files of every kind of layout, whose originals and earlier versions are purged before the backup. Gives the tree."""
    files, run = {}, n.cluster.run
    run("mkdir", "/still")
    for region, size in zip(REGIONS * 2, [100, 2000, 60_000, 400_000, 5_000_000, 9000]):
        files[f"f{size}"] = saved(n, f"/still/f{size}", region, size)
    for region, size in zip(REGIONS * 2, [100, 3000, 50_000, 200, 200, 4000]):
        piece, words = f"p{next(n.record.numbers)}:{size}", ["oflag=append", "conv=notrunc", "bs=1M", "status=none"]
        subprocess.run(["dd", f"of={mounts[region]}/still/f9000", *words], input=pieces.encode(piece), check=True)
        files["f9000"] = [*files["f9000"], piece]
    run("snapshot", "create", "/still", "before")
    tree = {f".snapshots/before/{name}": held for name, held in files.items()}
    run("cp", "/still/f5000000", "/still/copy"), run("cp", "/still/f9000", "/still/log-copy")
    run("ln", "/still/f400000", "/still/link"), run("rm", "/still/f5000000", "/still/f60000")
    files.update({"copy": files.pop("f5000000"), "log-copy": files["f9000"], "link": files["f400000"]})
    files["f2000"] = saved(n, "/still/f2000", "west", 2000)
    del files["f60000"]
    return tree | {f"still/{name}": held for name, held in files.items()}


def fetch(n: Nemesis, vault: Path, *flags: str) -> tuple[int, dict[str, list[str]]]:
    """The worse exit code of getting the tree and the snapshot, and the files that this has left."""
    local, codes = n.cluster.root / f"got-{next(n.record.numbers)}", []
    for path in "/", "/.snapshots/before":
        codes.append(n.cluster.attempt("backup", "get", vault, path, "--to", f"{local}{path}", *flags).returncode)
    return max(codes), {path: held for path, held in entries(local).items() if held is not None}


def create(n: Nemesis, vault: Path, publishers: list[Publisher]) -> dict[str, tuple[int, int]] | None:
    """If that succeeds, gives each publisher's count of steps before it began and after it ended."""
    over = threading.Event()
    threads = [n.world.spawn(publisher.run, over) for publisher in publishers]
    n.wait(3, 5)
    before, region, codes = [it.steps for it in publishers], n.random.choice(REGIONS), []
    if n.random.random() < 0.5:
        interrupt(n, region, "backup", "create", str(vault))
        if n.cluster.attempt("backup", "verify", vault).returncode == 0:  # it had ended, and none is ever overwritten
            shutil.rmtree(vault)

    def succeeded() -> bool:
        codes.append(n.cluster.attempt("backup", "create", vault, *ALL, region=region))
        return codes[-1].returncode != 75

    n.meanwhile(lambda: within(TIMEOUT, succeeded), [n.a_set(region)[0], n.a_set("east")[1], f"{region}-storage-2"])
    after = [it.steps for it in publishers]
    time.sleep(1), over.set()
    for thread in threads:
        thread.join()
    if n.record.duty("B3", "backup-not-made", codes[-1].returncode == 0, codes[-1].stderr.decode()[-400:]):
        return {it.name: steps for it, steps in zip(publishers, zip(before, after))}


def destroy(n: Nemesis) -> None:
    """An admin purges everything. Then all metadata nodes and a storage node of each region are lost, and the others restart."""
    cluster = n.cluster
    n.healthy()
    cluster.run("snapshot", "delete", "before"), cluster.run("rm", "-r", "/t", "/still")
    cluster.attempt("quota", "purge", "/", "--all-users")
    is_erased = within(
        TIMEOUT, lambda: all(it["kept_bytes"] > 10_000_000 for it in cluster.json("df")) or time.sleep(1)
    )
    n.record.duty("B2", "df-shows-no-kept-blocks", is_erased, str(cluster.json("df")))
    done = cluster.attempt("admin", "retire-region", "north", "--timeout", "10s")
    n.record.saw("kept-blocks-are-dropped-unasked", "B2", value=done.returncode, due=1)
    lost = [n.random.choice(n.named(role="storage", region=region)) for region in REGIONS]
    others = [name for name in n.named(role="storage") if name not in lost]
    wipe(n, *n.named(role="meta"), *lost)
    n.kill(*others), n.start(*others)


def damage(n: Nemesis, vault: Path, whole: dict[str, list[str]], *flags: str) -> None:
    """A copy of the backup has a bit flipped, or a file cut short or missing."""
    for how in "flip", "cut", "remove":
        copy = Path(shutil.copytree(vault, f"{vault}-{how}"))
        file = n.random.choice(sorted(it for it in copy.rglob("*") if it.is_file() and it.stat().st_size))
        data = bytearray(file.read_bytes())
        at = n.random.randrange(len(data))
        data[at] ^= 1
        file.unlink() if how == "remove" else file.write_bytes(data if how == "flip" else data[:at])
        facts = dict(how=how, file=file.name, at=at)
        n.record.saw(
            "damaged-backup-verifies",
            "B5",
            value=n.cluster.attempt("backup", "verify", copy).returncode,
            due=1,
            **facts,
        )
        code, found = fetch(n, copy, *flags)
        wrong, missing = [path for path in found if found[path] != whole.get(path)], len(whole.keys() - found.keys())
        n.record.saw("damaged-backup-misleads", "B5", code=code, wrong=wrong, missing=missing, **facts)


def narrow_file_is_named(n: Nemesis) -> None:
    """The north stops keeping erased blocks, so a file that a policy keeps only there is the one that a backup cannot protect."""
    file, name = n.cluster.dir / "nodes/north-storage-1.toml", "north-storage-1"
    text = file.read_text()
    file.write_text(re.sub(r"(?m)^keep_erased.*", "", text))
    n.kill(name), n.start(name)
    paths = [f"/t/a0/of-{region}" for region in REGIONS]
    for region, path in zip(REGIONS, paths):
        saved(n, path, region, 5000)
    done = n.cluster.attempt("backup", "create", n.cluster.root / "partial", "--timeout", "10s")
    named = [path for path in paths if path.encode() in done.stdout + done.stderr]
    n.record.saw("backup-names-other-files", "B3", value=[done.returncode, named], due=[1, paths[-1:]])
    n.cluster.run("rm", *paths)
    file.write_text(text)
    n.kill(name), n.start(name)


def drill(world: Any) -> None:
    t0 = now()
    with small_cluster(world, "--storage-nodes", 3, "--shards", 8, "--keep-erased", "1h", "--retention", "5s") as n:
        cluster, vault = n.cluster, n.cluster.root / "vault"
        cluster.run("mkdir", "-p", *(f"/t/{place}{number}" for place in "ab" for number in range(DIRECTORIES)))
        for number in range(DIRECTORIES):
            cluster.run("policy", "set", f"/t/a{number}", "--regions", "none")
        mounts = {region: cluster.mount(region, "--spool", cluster.root) for region in REGIONS}
        narrow_file_is_named(n)
        still = plant(n, mounts)
        publishers = [Publisher(mounts[region], region, size) for region in REGIONS for size in (100, 5000)]
        if not (steps := create(n, vault, publishers)):
            return
        given(all(before for before, _ in steps.values()), "a publisher had not begun before the backup")
        n.record.saw("backup-is-open-to-others", "B3", value=os.stat(vault).st_mode & 0o777, due=0o700)
        succeeds(n, "B5", "whole-backup-does-not-verify", "backup", "verify", vault)
        destroy(n)

        flags = ["--cluster", str(cluster.root / "rescue.toml"), "--timeout", "10s"]
        cluster.run("issue", cluster.dir, "admin", flags[1])
        code, found = fetch(n, vault, *flags)
        due = dict(still)
        for it in publishers:
            kept = it.places({f"/{path}" for path in found})
            n.record.saw("backup-keeps-no-cut", "B3", writer=it.name, kept=kept, steps=steps[it.name])
            due.update({path[1:]: held for path, held in it.files(len(kept) + kept.count("b")).items()})
        wrong = [[path, found.get(path), due.get(path)] for path in {*found, *due} if found.get(path) != due.get(path)]
        n.record.saw("backup-gives-another-tree", "B4", value=[code, sorted(wrong)], due=[0, []])
        damage(n, vault, due, *flags)
    world.record.add("fault", name="backup-drill", t0=t0, t1=now(), bears_on=["B1"])
