"""Runs the seeds from the first argument up to the second, several at a time, while nodes are killed and paused.

A seed draws system calls for a few processes on two mounts of its own. After each call a stranger reads every name.
The driver keeps all the model's worlds that explain what has been seen so far, and fails once there is none.
A seed fixes the draws, but not when a stream is saved or a node fails, so a rare failure may take several runs to repeat.
"""

import errno, itertools, json, marshal, os, random, re, select, signal, socket, subprocess, sys, tempfile, time
from concurrent.futures import ProcessPoolExecutor

from model import World, outcomes

STEPS = 120
SEEDS_AT_ONCE = min(16, 2 * os.cpu_count())
TIMEOUT = 180
NAMES = ["f", "g", "d/h"]
MAX_PROCESSES, MAX_FDS = 6, 4
TIDEWATER = os.environ["TIDEWATER"]

# How often each call is drawn. A seed scales each by a factor of its own, so that some leave a call out.
WEIGHTS = dict(open=20, write=24, close=12, read=6, truncate=3, fsync=4, dup2=4, rename=5, unlink=3, list=2)
WEIGHTS.update(lock=8, unlock=5, fork=6, exec=3, exit=3, kill=5, kill_mount=0.3)

# Seeds from here on also take shared locks, and lock more often.
FIRST_SHARING_SEED = 1_000_000

# Those from here on do not. They also open files only to write, as redirections do, and fork and copy descriptors more often.
FIRST_STREAMING_SEED = 2_000_000

# These take effect at one instant, so two that are made at once must have the results of one order or the other.
ATOMIC = {"write", "close", "fsync"}

# Many logs that may each be saved unseen multiply the worlds. A seed that gets this far ends early, and a run fails
# if more than one seed and more than this share of them do, since it has then checked too little. Guesses.
MAX_OUTCOMES, MAX_SHARE_ENDED_EARLY = 20_000, 0.05
ENDED_EARLY = "ended early"


class Disagreement(Exception):
    pass


class TooManyWorlds(Exception):
    pass


def show(value):
    """Shortens the padding in contents."""
    return re.sub(r"(\.|\\x00)\1{7,}", lambda run: f"<{len(run[0]) // len(run[1])} x {run[1]}>", repr(value))


def canonical(value):
    if isinstance(value, set):
        return frozenset(value)
    if isinstance(value, dict):
        return frozenset((key, canonical(it)) for key, it in value.items())
    return canonical(vars(value)) if hasattr(value, "__dict__") else value


class Machines:
    """Two real mounts, and the real processes on them."""

    def __init__(self, seed, regions=None):
        self.regions = regions or {}
        self.seed, self.mounts, self.processes, self.children = seed, {}, {}, []
        self.address = f"tidewater-model-{os.getpid()}-{seed}"
        self.listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.listener.bind("\0" + self.address), self.listener.listen(), self.listener.settimeout(TIMEOUT)
        os.makedirs(f"{self.path('observer')}/d")

    def path(self, mount):
        return os.path.abspath(f"{mount if mount == 'observer' else f'{mount}-{self.seed}'}/{self.seed}")

    def mount(self, mount):
        directory = os.path.dirname(self.path(mount))
        os.makedirs(directory, exist_ok=True)
        with open(f"{directory}.log", "a") as log:
            # In the model no mount takes up the logs of one that was killed, so each has a spool of its own.
            command = [TIDEWATER, "mount", directory, "--timeout", "120s", "--spool", tempfile.mkdtemp(dir="unsaved")]
            region = {"TIDEWATER_REGION": self.regions.get(mount, "east")}
            self.mounts[mount] = subprocess.Popen(command, env=os.environ | region, stdout=subprocess.PIPE, stderr=log)
        assert self.mounts[mount].stdout.readline(), "cannot mount"

    def unmount(self, mount):
        self.mounts[mount].kill(), self.mounts[mount].communicate()
        for process in [key for key, (on, *_) in self.processes.items() if on == mount]:
            self.end(process, signal.SIGKILL)
        subprocess.run(["fusermount3", "-uz", os.path.dirname(self.path(mount))], check=True)
        del self.mounts[mount]

    def close(self):
        for mount in list(self.mounts):
            self.unmount(mount)
        for child in self.children:
            child.wait()

    def accept(self, process, mount):
        line = self.listener.accept()[0]
        line.settimeout(TIMEOUT)
        if process in self.processes:
            os.close(self.processes[process][2]), self.processes[process][1].close()
        self.processes[process] = mount, line, os.pidfd_open(marshal.loads(line.recv(100)))

    def end(self, process, fatal=None):
        _, line, pidfd = self.processes.pop(process)
        if fatal:
            signal.pidfd_send_signal(pidfd, fatal)
        has_ended = select.select([pidfd], [], [], TIMEOUT)[0]
        os.close(pidfd), line.close()
        return None if has_ended else "no end"

    def begin(self, process, call, *arguments):
        if call not in ("start", "kill", "kill_mount"):
            self.processes[process][1].send(marshal.dumps((call, *arguments)))

    def finish(self, process, call, *arguments):
        if call == "start":
            script = f"{os.path.dirname(__file__)}/process.py"
            command = [sys.executable, "-IS", script, self.address, self.path(*arguments)]
            self.children.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            return self.accept(process, *arguments)
        if call == "kill_mount":
            return self.unmount(*arguments) or self.mount(*arguments)
        if call in ("exit", "kill"):
            return self.end(process, call == "kill" and signal.SIGKILL)
        mount, line, _ = self.processes[process]
        if call in ("fork", "exec"):
            self.accept(arguments[0] if call == "fork" else process, mount)
        try:
            return None if call == "exec" else marshal.loads(line.recv(1 << 18))
        except TimeoutError:
            return "no answer"

    def look(self, mount, name):
        try:
            with open(f"{self.path(mount)}/{name}", "rb", buffering=0) as file:
                return os.pread(file.fileno(), 1 << 17, 0), os.fstat(file.fileno()).st_ino
        except OSError as error:
            return errno.errorcode[error.errno], None


class Sequence:
    def __init__(self, seed):
        self.random, self.machines = random.Random(seed), Machines(seed)
        self.worlds, self.trace, self.seen, self.numbers = [World()], [], {}, itertools.count(1)
        self.weights = {call: weight * self.random.choice([0, 1, 1, 1, 3]) for call, weight in WEIGHTS.items()}
        self.weights.update({call: WEIGHTS[call] for call in ["open", "write", "close"]})
        self.names = NAMES[: self.random.randint(2, 3)] if self.weights["rename"] else NAMES[: self.random.randint(1, 2)]
        self.lock_kind = self.random.choice(["flock", "lockf"])
        self.shares, self.modes = FIRST_SHARING_SEED <= seed < FIRST_STREAMING_SEED, "r r r+ r+ w w w a a x c".split()
        if seed >= FIRST_STREAMING_SEED:
            self.modes = "r r+ w o o o o o a".split()
            self.weights.update(fork=2 * WEIGHTS["fork"], dup2=2 * WEIGHTS["dup2"], kill=WEIGHTS["kill"])
        if self.shares:
            self.weights.update(lock=3 * WEIGHTS["lock"], unlock=WEIGHTS["unlock"])

    def expect(self, result, *steps):
        """Keeps the worlds in which one of the steps has that result."""
        possible = (outcome for world in self.worlds for step in steps for outcome in outcomes(world, step))
        possible = list(itertools.islice(possible, MAX_OUTCOMES))
        if len(possible) == MAX_OUTCOMES:
            raise TooManyWorlds
        self.worlds = list({canonical(world): world for it, world in possible if it == result}.values())
        if not self.worlds:
            raise Disagreement("the model allows only " + " or ".join({show(it) for it, _ in possible}))

    def make(self, *calls):
        """Makes the calls at the same time. Each is a process, the call's name and its arguments."""
        numbers = [next(self.numbers) for _ in calls]
        for call in calls:
            self.machines.begin(*call)
        results = {number: self.machines.finish(*call) for number, call in zip(numbers, calls)}
        for number, (process, name, *arguments) in zip(numbers, calls):
            result, joint = results[number], "&" if len(calls) > 1 else " "
            ending = "" if result is None else f" -> {show(result)}"
            self.trace.append(f"{number:4} {joint} {process}: {name}({show(arguments)[1:-1]}){ending}")
        in_order = lambda order: lambda world: {number: world.call(number, *call) for number, call in order}
        self.expect(results, *map(in_order, itertools.permutations(zip(numbers, calls))))
        return results[numbers[0]]

    def look(self):
        mount = self.random.choice(["a", "b", "observer"])
        for name in self.names:
            contents, inode_number = self.machines.look(mount, name)
            if self.seen.get(name, "ENOENT") != contents:
                self.trace.append(f"           {name} is now {show(contents)}")
            self.seen[name] = contents
            try:
                self.expect(contents, lambda world: world.look(name, inode_number))
            except Disagreement as error:
                raise Disagreement(f"through {mount}, {name} is {show(contents)}, but {error}")

    def draw(self, process):
        """A call that the process can make. Descriptors and processes are the same in all worlds."""
        pick, world = self.random.choice, self.worlds[0]
        own, number = world.processes[process], next(self.numbers)
        fds = sorted(own.fds)
        writable = [fd for fd in fds if world.opened(process, fd)[0].mode != "r"]
        readable = [fd for fd in fds if world.opened(process, fd)[0].mode != "o"]
        lockable = fds if self.lock_kind == "flock" else writable
        while True:
            call = self.random.choices(list(self.weights), self.weights.values())[0]
            if call == "open" and len(fds) < MAX_FDS:
                return call, pick(self.names), pick(self.modes), pick([False, True])
            if call in ("write", "truncate") and writable:
                size = len(world.opened(process, fd := pick(writable))[1].data)
                offset = pick([size, size, size, 0, size // 2, size + 3])
                # Contents of over 1 KiB go to the storage nodes, and shorter ones stay with their name.
                data = b"[%d]" % number + b"." * pick([0, 0, 0, 0, 700, 1500])
                return (call, fd, offset, data) if call == "write" else (call, fd, offset)
            if call in ("close", "read") and (usable := readable if call == "read" else fds):
                return call, pick(usable)
            if call == "fsync" and writable:
                return call, pick(writable)
            if call == "dup2" and fds:
                return call, (fd := pick(fds)), pick([to for to in range(2, 2 + MAX_FDS) if to != fd])
            if call == "rename":
                return call, *self.random.sample(self.names, 2), pick([True, True, False])
            if call == "unlink":
                return call, pick(self.names)
            if call in ("lock", "unlock") and lockable:
                how = [self.shares and pick([False, True]), False] if call == "lock" else []
                return call, pick(lockable), self.lock_kind, *how
            if call == "fork" and len(world.processes) < MAX_PROCESSES:
                return call, f"{process}.{number}"
            if call == "kill_mount":
                return call, own.mount
            if call in ("list", "exec", "exit", "kill"):
                return (call,)

    def step(self):
        while len(self.worlds[0].processes) < 3:
            mount = self.random.choice("aab")
            self.make((f"{mount}{next(self.numbers)}", "start", mount))
        calls = [(it, *self.draw(it)) for it in self.random.sample(sorted(self.worlds[0].processes), 2)]
        if all(call in ATOMIC or call == "open" and rest[1] == "x" for _, call, *rest in calls):
            self.make(*calls)
        elif self.make(calls[0]) == "EAGAIN" and calls[0][1] == "lock":
            process, _, fd, kind, is_shared, _ = calls[0]
            if not any(world.is_taken(process, fd, kind, is_shared) for world in self.worlds):
                self.make((process, "lock", fd, kind, is_shared, True))
        self.look()

    def wait_for_streams(self):
        """Until now a stream may have been saved at any time. In the end it must be."""
        deadline = time.monotonic() + TIMEOUT
        while all(world.has_unsaved_streams() for world in self.worlds):
            if time.monotonic() > deadline:
                raise Disagreement("a stream is never saved")
            time.sleep(0.2), self.look()


def run(seed):
    """Returns the trace if the mounts did what the model does not allow, or else `ENDED_EARLY` or nothing."""
    sequence = Sequence(seed)
    try:
        sequence.machines.mount("a"), sequence.machines.mount("b")
        for _ in range(STEPS):
            sequence.step()
        sequence.wait_for_streams()
    except Disagreement as error:
        return "\n".join([f"seed {seed}:", *sequence.trace, f"seed {seed} ends here: {error}\n"])
    except TooManyWorlds:
        return ENDED_EARLY
    finally:
        sequence.machines.close()


def strike(draws):
    """Kills or pauses one node for a while. That may cost time, but must change no result."""
    nodes = json.loads(subprocess.check_output([TIDEWATER, "dev", "nodes", "tw", "--json"]))
    role = draws.choice(["meta", "meta", "storage"])
    pid = draws.choice([node["pid"] for node in nodes if node["role"] == role])
    os.kill(pid, fault := draws.choice([signal.SIGKILL, signal.SIGSTOP]))
    time.sleep(draws.uniform(0.5, 2.5))
    if fault == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)
    subprocess.run([TIDEWATER, "dev", "up", "tw"], check=True, capture_output=True)
    time.sleep(draws.uniform(1, 4))


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]), int(sys.argv[2]))
    with ProcessPoolExecutor(SEEDS_AT_ONCE) as pool:
        runs, draws, faults = [pool.submit(run, seed) for seed in seeds], random.Random(seeds.start), 0
        while not all(it.done() for it in runs):
            strike(draws)
            faults += 1
    early = [seed for seed, it in zip(seeds, runs) if it.result() == ENDED_EARLY]
    traces = [it.result() for it in runs if it.result() not in (None, ENDED_EARLY)]
    print(*traces, f"{len(traces)} of the seeds {seeds.start}..{seeds.stop} disagree, under {faults} faults", sep="\n")
    print(f"{len(early)} ended early, with too many worlds: {early}")
    sys.exit(len(traces) > 0 or len(early) > max(1, MAX_SHARE_ENDED_EARLY * len(seeds)))
