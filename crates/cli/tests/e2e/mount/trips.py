"""Counts the round trips to the primary that calls on the mount `west` wait for."""

# It follows prelude.py, and the scripts use its imports.
# ruff: noqa: F401, F821

from os import O_APPEND, O_CREAT, O_EXCL, O_PATH, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY


def saved(path: str, flags: int) -> None:
    fd = os.open(path, flags, 0o644)
    os.write(fd, bytes(4096)), os.close(fd)


def locked(path: str, *operations: int) -> None:
    with open(path) as file:
        for operation in operations:
            fcntl.flock(file, operation)


def shell(line: str) -> None:
    subprocess.run(["sh", "-ec", line], check=True)


def trips_of(call: str, top: str, round_trip_s: float) -> int:
    """An ordinary user makes the call in a new directory `d`, which has a file `f`, an empty directory `e` and a `link` to that."""
    took = multiprocessing.RawValue("d")

    def run() -> None:
        os.umask(0), os.makedirs(f"east/{top}/e"), write(f"east/{top}/f", b"old")
        os.symlink("e", f"east/{top}/link")
        os.chown(f"east/{top}/f", os.getuid() or 1000, -1), tidewater("--region", "west", "sync")
        names = {**globals(), "d": os.path.abspath(f"west/{top}")}
        os.setuid(os.getuid() or 1000)
        began = time.monotonic()
        exec(call, names)
        took.value = time.monotonic() - began

    join(fork(run))
    return int(took.value / round_trip_s)


def check_trips(table: dict[str, int], round_trip_s: float) -> None:
    """A busy machine can only add time, so the least of several tries counts."""

    def check(number: int, call: str, due: int) -> None:
        counts = []
        while len(counts) < 8 and min(counts, default=due + 1) > due:
            counts.append(trips_of(call, f"{number}-{len(counts)}/d", round_trip_s))
        assert min(counts) == due, f"{call} took {counts} trips, not {due}"

    children = [fork(lambda it=(number, *row): check(*it)) for number, row in enumerate(table.items())]
    assert not any([os.waitpid(child, 0)[1] for child in children])
