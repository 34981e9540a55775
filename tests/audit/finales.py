"""Disasters beyond P1, and the runbook's answers to them. One follows the audit of a run, since it leaves the cluster changed."""
import subprocess, threading, time
from datetime import datetime, timezone

import pieces
from accidents import DAY, clocks
from clients import TOP, now
from faults import TIMEOUT
from rig import BINARY, given, within
from rounds import REGIONS

FINALES = {}


def finale(function):
    FINALES[function.__name__.replace("_", "-")] = function
    return function


def save(n, path, region="east", size=300_000):
    """The new contents of `path`, if it was saved."""
    piece = f"p{next(n.record.numbers)}:{size}"
    if n.cluster.attempt("put", "--replace", "-", path, region=region, data=pieces.encode(piece)).returncode == 0:
        return [piece]


def saved(n, path, region="east", size=300_000):
    contents = []
    given(within(TIMEOUT, lambda: contents.append(save(n, path, region, size)) or contents[-1]), f"{path} could not be saved")
    return contents[-1]


def settle(n, *regions):
    for region in regions or REGIONS:
        n.cluster.run("sync", "--contents", "--timeout", f"{TIMEOUT}s", region=region)


def survives(n, promise, tag, region, path, due, timeout=TIMEOUT):
    """Records the first answer for `path` that is not "retry"."""
    tries = []
    within(timeout, lambda: tries.append(n.cluster.attempt("cat", path, region=region)) or tries[-1].returncode != 75)
    value = pieces.decode(tries[-1].stdout) if tries[-1].returncode == 0 else tries[-1].stderr.decode()[-200:]
    n.record.add("survivor", promise=promise, tag=tag, region=region, path=path, due=due, value=value, t1=now())
    return value == due


def succeeds(n, promise, tag, *args, region="east"):
    done = n.cluster.attempt(*args, "--timeout", f"{TIMEOUT}s", region=region)
    return n.record.duty(promise, tag, done.returncode == 0, done.stderr.decode()[-400:])


def wipe(n, *names):
    n.kill(*names)
    for name in names:
        n.empty(name)


@finale
def lost_spans(n):
    """A region loses half of its storage disks, or all, or its metadata too. It gets every file back from the others. Removing files then frees their room."""
    region, files = n.random.choice(REGIONS), {f"/of-{region}-{size}": saved(n, f"/of-{region}-{size}", region, size) for region in REGIONS for size in (5000, 9_000_000)}
    settle(n)
    names = n.named(role="storage", region=region)
    names = n.random.choice([n.random.sample(names, 4), names, names if region == "east" else n.named(region=region)])
    wipe(n, *names)
    n.start(*names)
    if not n.healthy():
        return
    with n.cut(region, only=False):
        all(survives(n, "O3", "lost-span-not-fetched", region, path, due) for path, due in files.items())
    succeeds(n, "O3", "check-after-refetching", "check", "--contents", region=region)

    used = lambda: [space["used_bytes"] for space in n.cluster.json("df")]
    n.cluster.run("admin", "set", "--retention", "2s", "--abandon-after", "10s")  # what killed writers have sent is no file's
    for snapshot in n.cluster.json("snapshot", "list"):
        succeeds(n, "N6", "snapshot-not-deleted", "snapshot", "delete", snapshot["name"])
    n.cluster.run("rm", "-r", TOP, "/bench", "/.s3", *files)
    n.record.duty("H5", "room-not-freed", within(2 * TIMEOUT, lambda: max(used()) < 24_000_000 or time.sleep(2)), str(used()))


@finale
def lost_replacement(n):
    """A region replaces a file, twice, and loses its storage before another has the bytes. The old version outlives the retention."""
    region, old = n.random.choice(REGIONS), saved(n, "/replaced")
    own = n.named(role="storage", region=region)
    others = [name for name in n.named(role="storage") if name not in own]
    settle(n)
    time.sleep(1.1)
    before = datetime.now(timezone.utc).isoformat()
    time.sleep(1.1)
    n.kill(*others)
    saved(n, "/replaced", region), saved(n, "/replaced", region)
    wipe(n, *own)
    n.start(*own, *others)
    n.cluster.run("admin", "set", "--retention", "2s")
    time.sleep(30)
    n.status("ok-with-a-lost-file", "degraded", "failing")
    done = subprocess.run([BINARY, "check"], env=n.world.everywhere(), capture_output=True)
    n.record.duty("O3", "check-misses-a-lost-file", done.returncode == 1 and b"/replaced" in done.stdout, f"{done.returncode}: {done.stdout.decode()[-300:]}")
    if succeeds(n, "H3", "old-version-not-restored", "restore", "--at", before, "/replaced"):
        for region in REGIONS:
            n.cluster.run("sync", region=region)
            survives(n, "H3", "old-version-lost", region, "/replaced", old)


@finale
def retired_region(n):
    """A region is retired while it writes, and is then destroyed. That is refused for as long as it has the only copy of a file."""
    region, files, over = n.random.choice(REGIONS[1:]), {}, threading.Event()
    others = [name for name in n.named(role="storage") if n.nodes[name]["region"] != region]

    def write():
        while not over.wait(0.2):
            path = f"/last-{next(n.record.numbers)}"
            files[path] = save(n, path, region, 20_000)

    n.kill(*others)
    files["/only-copy"] = saved(n, "/only-copy", region)
    done = n.cluster.attempt("admin", "retire-region", region, "--timeout", "5s")
    n.record.duty("P6d", "retired-with-the-only-copy", done.returncode != 0, region)
    writers = [n.world.spawn(write) for _ in range(2)]
    n.start(*others)
    time.sleep(3)
    retired = n.admin("retire-region", region)
    over.set()
    for writer in writers:
        writer.join()
    if retired:
        wipe(n, *n.named(region=region))
        all(survives(n, "O6", "retirement-loses-a-file", "east", path, due) for path, due in files.items() if due)
        succeeds(n, "O6", "check-after-retirement", "check", "--contents")


@finale
def diverged_region(n):
    """The primary is restored from a backup. It answers nothing until `vouch`, and the other regions keep the writes that it gave up."""
    voters, earlier = n.named(role="meta", region="east"), saved(n, "/earlier")
    n.back_up(*voters)
    later = {f"/later-{number}": saved(n, f"/later-{number}", region) for number, region in enumerate(REGIONS * 2)}
    settle(n)
    time.sleep(3)
    n.kill(*voters, reboot=n.random.random() < 0.5)
    for name in voters:
        n.roll_back(name)
    n.start(*voters)
    done = n.cluster.attempt("stat", "/later-0", "--timeout", "15s")
    n.record.duty("O10", "old-tree-served-before-vouch", done.returncode == 75, f"{done.returncode}: {done.stderr.decode()[-200:]}")
    n.admin("vouch", "--accept-loss", *voters)
    survives(n, "O10", "vouch-loses-older-files", "east", "/earlier", earlier)
    n.record.duty("O10", "divergence-not-reported", within(TIMEOUT, lambda: b"DIVERGED" in n.cluster.attempt("status").stdout))
    n.cluster.attempt("admin", "set", "--retention", "2s", "--abandon-after", "5s", "--scrub-period", "10s")
    time.sleep(30)
    all(survives(n, "P6d", "diverged-file-erased", region, path, due) for region in REGIONS[1:] for path, due in later.items())
    learners = [name for name in n.named(role="meta") if name not in voters]
    wipe(n, *learners)
    n.start(*learners)
    n.healthy()
    survives(n, "O12", "no-return-from-divergence", "west", "/earlier", earlier)


@finale
def all_clocks_wrong(n):
    """Every node's clock jumps by years, ahead and back. What was removed a moment before can still be restored."""
    n.cluster.run("admin", "set", "--retention", "1h")
    with clocks(n, *n.nodes) as jump:
        for days in 4000, -400, 0:
            contents = saved(n, f"/removed{days}", n.random.choice(REGIONS))
            settle(n)
            n.cluster.run("rm", f"/removed{days}")
            jump(days * DAY)
            time.sleep(15)
            n.serves("P9", "no-service-with-wrong-clocks")
            if succeeds(n, "P9", "expired-by-a-wrong-clock", "restore", f"/removed{days}"):
                survives(n, "P9", "expired-by-a-wrong-clock", "east", f"/removed{days}", contents)
