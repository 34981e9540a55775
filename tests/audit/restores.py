"""Backups that take a part of a cluster back in time. That is beyond P1, so each has a small cluster of its own."""
import contextlib, itertools, subprocess, time, types

import pieces
from clients import now
from faults import Nemesis
from finales import saved, settle, survives
from rig import Cluster, given


@contextlib.contextmanager
def small_cluster(world, *flags):
    with Cluster(*flags) as cluster:
        yield Nemesis(types.SimpleNamespace(cluster=cluster, record=world.record, seed=world.seed, replicas=3, spawn=world.spawn))


def restore(n, voters):
    n.kill(*voters)
    for name in voters:
        n.roll_back(name)
    n.start(*voters)
    n.admin("vouch", "--accept-loss", *voters)
    saved(n, "/after")


def restored_set(world):
    """One of two replica sets is restored, to before files were saved and moved. A file that is still listed outlives the search for garbage."""
    t0, directories = now(), [f"/d{number}" for number in range(8)]
    with small_cluster(world, "--regions", 1, "--meta-nodes", 6, "--storage-nodes", 3, "--shards", 8) as n:
        voters, files = n.random.choice(n.sets["east"]), {}
        n.cluster.run("mkdir", *directories)
        n.back_up(*voters)
        for number, (source, target) in enumerate(itertools.permutations(directories, 2)):
            files[f"{target}/f{number}"] = saved(n, f"{source}/f{number}", size=20_000)
            n.cluster.run("mv", f"{source}/f{number}", f"{target}/f{number}")
        restore(n, voters)
        listed = [entry["path"] for entry in n.cluster.json("ls", "-R", "/") if entry["path"] in files]
        given(listed, "the other replica set lists no file")
        n.cluster.run("admin", "set", "--abandon-after", "5s", "--scrub-period", "5s")
        time.sleep(30)
        all(survives(n, "P3", "listed-file-erased-after-a-restore", "east", path, files[path], timeout=30) for path in listed)
    world.record.add("fault", name="restored-set", t0=t0, t1=now(), bears_on=["O15"])


def restored_logs(world):
    """One of two replica sets is restored, to before logs were moved, so some have two names. Each name keeps the appends that are then confirmed by it."""
    t0, directories = now(), [f"/d{number}" for number in range(6)]
    with small_cluster(world, "--regions", 1, "--meta-nodes", 6, "--storage-nodes", 3, "--shards", 8) as n:
        voters, moves, files = n.random.choice(n.sets["east"]), {}, {}

        def append(mount, path):
            """If it fails, nothing more is asked of that name."""
            piece = f"p{next(n.record.numbers)}:{n.random.choice([100, 5000])}"
            done = subprocess.run(["dd", f"of={mount}{path}", "oflag=append", "conv=notrunc,nocreat", "bs=1M", "status=none"], input=pieces.encode(piece), capture_output=True)
            files[path] = files[path] + [piece] if done.returncode == 0 and files[path] else None

        n.cluster.run("mkdir", *directories)
        mount = n.cluster.mount("east", "--spool", n.cluster.root)
        for number, (source, target) in enumerate(itertools.permutations(directories, 2)):
            old, new = f"{source}/f{number}", f"{target}/f{number}"
            files[old] = saved(n, old, size=20_000)
            if number % 4:
                append(mount, old)
            moves[old], files[new] = new, files[old]
        n.cluster.mounts[mount].terminate()
        n.back_up(*voters)
        for old, new in moves.items():
            n.cluster.run("mv", old, new)
        restore(n, voters)
        mount, listed = n.cluster.mount("east", "--spool", n.cluster.root), [entry["path"] for entry in n.cluster.json("ls", "-R", "/") if entry["path"] in files]
        for _ in range(2):  # at once, and when the cluster has had time to find the second names
            for path in n.random.sample(listed, len(listed)):
                append(mount, path)
            time.sleep(5)
        for path in filter(files.get, listed):
            has_two_names = any(path in names and set(names) <= set(listed) for names in moves.items())
            if not survives(n, "P1", "append-by-one-name-displaces-the-others" if has_two_names else "append-lost-after-a-restore", "east", path, files[path]):
                break
    world.record.add("fault", name="restored-logs", t0=t0, t1=now())


def put_tree(n, count):
    """Saves that many files in each of eight new directories, by one command."""
    top = f"/tree-{next(n.record.numbers)}"
    files = {f"{top}/d{directory}/f{number}": [f"p{next(n.record.numbers)}:2000"] for directory in range(8) for number in range(count)}
    for path, (piece,) in files.items():
        local = n.cluster.root / path[1:]
        local.parent.mkdir(parents=True, exist_ok=True), local.write_bytes(pieces.encode(piece))
    n.cluster.run("put", "-r", n.cluster.root / top[1:], top)
    return files


def lost_copies(world):
    """Most of a region's disks go back to the moment before they took some copies, which a node is slow to report. `sync --contents` makes them again."""
    t0 = now()
    with small_cluster(world, "--regions", 2, "--storage-nodes", 4, "--shards", 8, "--rtt", 20) as n:
        origin = n.named(role="storage", region="east")
        for _ in range(3):
            spared, *victims = n.random.sample(n.named(role="storage", region="west"), 4)
            put_tree(n, 100)  # a long report is followed by a long pause
            n.wait(0.3, 0.8)
            with n.paused(*victims):
                time.sleep(0.2)
                for name in victims:
                    subprocess.run(["cp", "-a", n.data(name), n.cluster.root / f"backup-{name}"], check=True)
            files = put_tree(n, 8)
            n.wait(0.2, 0.4)
            with n.paused(spared) if n.random.random() < 0.5 else contextlib.nullcontext():
                n.kill(*victims)
                for name in victims:
                    n.roll_back(name)
                n.start(*victims)
                time.sleep(4)
            settle(n, "west")
            n.kill(*origin)
            if not all(survives(n, "S2", "copy-lost-in-its-last-moment-counts", "west", path, due, timeout=30) for path, due in files.items()):
                break
            n.start(*origin)
    world.record.add("fault", name="lost-copies", t0=t0, t1=now())
