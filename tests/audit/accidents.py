"""Faults that lose nothing, but that the cluster could mistake for a loss: wrong disks, wrong clocks, and a holder that has lost its lock."""
import contextlib, os, shutil, signal, struct, subprocess, threading, time
from fcntl import LOCK_EX

from clients import now
from faults import TIMEOUT, fault
from partial import library
from rig import BINARY
from rounds import REGIONS, Round, arrived, need

DAY = 86400


def set_aside(n, name):
    n.note("set aside", name)
    n.data(name).rename(n.cluster.root / f"aside-{name}")


def put_back(n, name, origin):
    n.note("put back", origin, "as", name)
    shutil.rmtree(n.data(name), ignore_errors=True)
    (n.cluster.root / f"aside-{origin}").rename(n.data(name))


@fault(2, "O2 P6d")
def unmounted_disks(n):
    """Storage nodes boot without their disks, for longer than `repair_grace`. The disks then return, perhaps each to another node."""
    region = n.random.choice(REGIONS)
    _, *others = n.named(role="storage", region=region)
    names = n.random.sample(others, n.random.choice([3, len(others)]))
    synced = n.saved_and_synced(region, region)
    n.kill(*names)
    for name in names:
        set_aside(n, name)
    n.start(*names, flags=["--unattended"])
    n.status("ok-without-disks", "degraded", "failing")
    n.wait(15, 25)
    n.kill(*names)
    for name, origin in zip(names, n.random.choice([names, names[1:] + names[:1]])):
        put_back(n, name, origin)
    n.start(*names, flags=["--unattended"])
    n.healthy()
    n.readable(synced, [region], "O2")


@fault(3, "O9 O10 P6d")
def wrong_primary_disks(n):
    """All of a set in the primary start with empty or old disks. They must not serve, and the right disks end the wait."""
    victims, old = n.a_set("east"), n.random.random() < 0.5
    if old:
        n.back_up(*victims, with_mark=False)
        n.serves()
        n.wait(3, 6)
    n.kill(*victims, reboot=n.random.random() < 0.5)
    with n.apart(REGIONS[1:], only=False):
        for name in victims:
            set_aside(n, name)
            if old:
                n.roll_back(name)
        n.start(*victims, flags=["--unattended"])
        n.wait(8, 15)
        n.status("not-failing-with-wrong-disks", "failing")
        n.kill(*victims, reboot=n.random.random() < 0.5)
    for name in victims:
        put_back(n, name, name)
    n.start(*victims)


@fault(2, "O10 O12")
def vouch_for_sound_disks(n):
    """A set in the primary loses power, and one node stays away. The operator's word for the others is true, so nothing is lost."""
    absent, *others = n.a_set("east")
    n.kill(absent, *others, reboot=True)
    n.start(*others)
    n.wait(0, 5)
    n.admin("vouch", *others)
    n.serves("O12", "no-service-after-vouch")
    n.flood()
    n.start(absent)


@contextlib.contextmanager
def clocks(n, *names):
    """Gives a function that sets these nodes' wall clocks wrong by so many seconds."""
    switch = n.cluster.root / f"clock-{next(n.record.numbers)}"
    switch.write_bytes(bytes(8))
    env = dict(n.cluster.env(), LD_PRELOAD=str(library(n, "wrong_clock")), WRONG_CLOCK=str(switch))

    def jump(seconds):
        n.note("clocks off by", seconds, *names)
        with open(switch, "r+b") as file:
            file.write(struct.pack("q", seconds))

    n.kill(*names)
    for thread in [n.world.spawn(lambda name=name: subprocess.run([BINARY, "dev", "start", n.cluster.dir, name], env=env, capture_output=True)) for name in names]:
        thread.join()
    n.down.difference_update(names)
    n.healthy()
    yield jump
    jump(0)


@fault(2, "P9")
def wrong_clocks(n):
    """The clocks of one voter and of any other nodes jump. `--at` goes by those of most voters, which only a finale moves."""
    others = sorted(set(n.nodes) - set(n.named(role="meta", region="east")))
    with clocks(n, n.a_set("east")[0], *n.random.sample(others, 10)) as jump:
        for _ in range(3):
            jump(n.random.choice([-1, 1]) * n.random.choice([60, 3600, 2 * DAY, 400 * DAY]))
            n.serves("P9", "no-service-with-wrong-clocks")
            n.wait(1, 4)


@fault(3, "L4")
def lose_lock_file(n):
    """A mount is paused until another has taken its lock files. Their old holders then write, each in another way."""
    paused, other = n.random.sample(n.world.mounts, 2)
    ways = ["close", "replace", "append", "rename", "remove"]
    locked, taken, asleep, awake = threading.Semaphore(0), threading.Semaphore(0), threading.Event(), threading.Event()

    def play(how):
        with Round(n.world, "lapsed") as r:
            with contextlib.ExitStack() as stack:
                stack.callback(taken.release)
                try:
                    witness, holder, rival = r.set_up(files=["f", "new", "lock"]), r.process(paused), r.process(other)
                    arrived(holder, "lock"), arrived(rival, "lock")
                    holder.sys("flock", holder.open("lock", os.O_RDWR), LOCK_EX)
                    holder.marks, piece = {"locked_since": now()}, r.piece(60_000)
                    if how == "close":
                        fd = holder.open("f", os.O_WRONLY | os.O_TRUNC)
                        holder.put(fd, [piece])
                finally:
                    locked.release()
                asleep.wait()
                with rival.call("hold", "lock", asked=now(), what="file") as hold:
                    rival.sys("flock", rival.open("lock", os.O_RDWR), LOCK_EX)
                    hold["t0"] = now()
                need(hold), rival.replace("f", r.piece())
            awake.wait()
            writes = {"close": lambda: holder.change("replace", "f", "close", fd, pieces=[piece]), "rename": lambda: holder.rename("new", "f"), "remove": lambda: holder.remove("f")}
            writes.get(how, lambda: getattr(holder, how)("f", piece))()
            witness.read("f")

    threads = [n.world.spawn(play, how) for how in ways]
    for _ in ways:
        locked.acquire()
    n.note("pause", paused.point.name)
    paused.process.send_signal(signal.SIGSTOP)
    asleep.set()
    deadline = now() + TIMEOUT
    n.record.duty("L5", "lock-outlives-a-silent-mount", all(taken.acquire(timeout=max(0, deadline - now())) for _ in ways))
    paused.process.send_signal(signal.SIGCONT)
    n.note("resume", paused.point.name)
    awake.set()
    for thread in threads:
        thread.join(TIMEOUT)


@fault(1)
def trespass(n):
    """Credentials are used beyond their role, their time and their revocation, and a local user tries the nodes' files."""

    def issue(*args):
        file = n.cluster.root / f"issued-{next(n.record.numbers)}.toml"
        n.cluster.run("issue", n.cluster.dir, args[0], file, *args[1:])
        return file

    def refused(promise, tag, file, *args):
        for region in REGIONS:
            done = n.cluster.attempt("--cluster", file, "--timeout", "5s", *args, region=region)
            n.record.duty(promise, tag, done.returncode in (1, 2), f"{region}: {args}: {done.returncode} {done.stderr.decode()[-200:]}")

    expired, stolen = issue("host", "--valid-for", "1s"), issue("host")
    refused("X2", "read-only-writes", issue("read-only:0:0"), "mkdir", f"/trespass-{now()}")
    refused("X3", "host-changes-the-cluster", stolen, "admin", "set", "--scrub-period", "4m")
    refused("X3", "host-purges-history", stolen, "quota", "purge", "/", "--all-users")
    if n.admin("revoke", stolen):
        refused("X7", "revoked-credential-served", stolen, "ls", "/")
        region = n.random.choice(REGIONS)
        with n.cut(region, only=False):
            n.kill(*n.named(role="meta", region=region), reboot=True)
            n.start(*n.named(role="meta", region=region))
            done = n.cluster.attempt("--cluster", stolen, "ls", "/", region=region)
            n.record.duty("X7", "revocation-forgotten", done.returncode != 0, region)
    region, late = n.random.choice(REGIONS[1:]), issue("host")
    with n.cut(region, only=False):
        done = n.cluster.attempt("admin", "revoke", late, region=region)
        n.record.duty("X7", "no-revocation-in-a-cut", done.returncode == 0, done.stderr.decode()[-300:])
        done = n.cluster.attempt("--cluster", late, "--timeout", "5s", "ls", "/", region=region)
        n.record.duty("X7", "revoked-credential-served-in-a-cut", done.returncode in (1, 2), f"{region}: {done.returncode}")
    time.sleep(2)
    refused("X1", "expired-credential-served", expired, "ls", "/")
    paths = [path for name in n.nodes for path in (n.data(name), n.cluster.dir / "nodes" / f"{name}.toml")]
    found = subprocess.run(["find", *paths, "-type", "f", "-readable"], user=1001, group=1001, extra_groups=[], cwd="/", capture_output=True).stdout
    n.record.duty("X9", "node-files-readable", not found, found.decode()[:400])
