"""Random turns of writers that lock, map, redirect, link and rename, from a mount in each of two regions.

Each writer locks its file, so the model is a plain file system, and each call has one right result. The promises leave two
choices: how much of a stream has been saved, and whether a read-only descriptor can follow a rewrite that another reader on its
mount holds back, or the removal of its own name from a file that has others.
It runs the seeds from the first argument up to the second, and fails unless they have made each kind of call in each region.
"""

import contextlib
import fcntl
import itertools
import os
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from run import Disagreement, Machines, show

STEPS, MAX_PROGRAMS, SEEDS_AT_ONCE = 120, 4, 6
NAMES = ["f", "g", "d/h", "d/i"]

# From this seed on the west is left to lag, half of the seeds take `fcntl` locks, strangers move and link files that are
# being written, and readers must see appends within a second.
FIRST_HARSH_SEED = 1000

# A child writes to its parent's log in "redirect", and to a file that its parent has emptied, as by `>`, in "output".
WAYS = ["update", "map", "append", "redirect", "output"]
MIX = {*itertools.product("ab", [*WAYS, "lock", "link", "rename", "unlink"])}


@dataclass(eq=False)
class File:
    # What a stranger may read: the last save that was seen, and the ends of a stream's later writes.
    versions: list[bytes]
    # All that it has been since its last rewrite.
    growth: list[bytes]
    number: int
    writer: str | None = None
    is_locked: bool = False
    is_streamed: bool = False
    is_output: bool = False
    moves: int = 0


class Sequence:
    def __init__(self, seed: int) -> None:
        self.random, self.machines = random.Random(seed), Machines(seed, {"b": "west"})
        self.names: dict[str, File] = {}
        self.trace: list[str] = []
        self.numbers = itertools.count()
        # By process: the `growth` of the version that it has open to read.
        self.readers: dict[str, list[bytes]] = {}
        # By process: the name that it has opened, wherever that has moved. Nothing once it is gone and others are left.
        self.names_read: dict[str, tuple[File, str | None]] = {}
        self.made: set[tuple[str, str]] = set()
        self.is_harsh = seed >= FIRST_HARSH_SEED
        self.lock_kind = "lockf" if self.is_harsh and seed % 2 else "flock"

    def catch_up(self) -> None:
        """A no to a write is the primary's, so the west has seen all earlier saves afterwards."""
        with contextlib.suppress(FileNotFoundError):
            os.rmdir(f"{self.machines.path('b')}/absent")

    def call(self, *call: object, allowed: tuple | list = (None,)) -> object:
        self.machines.begin(*call)
        result = self.machines.finish(*call)
        self.trace.append(f"{show(call)} -> {show(result)}")
        self.made.add((call[0][0], call[1]))
        if result not in allowed:
            raise Disagreement(f"the promises allow only {show(allowed)}")
        return result

    def start(self) -> str:
        mount = self.random.choice("ab")
        self.call(process := f"{mount}{next(self.numbers)}", "start", mount)
        return process

    def names_of(self, file: File) -> list[str]:
        return [name for name, it in self.names.items() if it is file]

    def piece(self) -> bytes:
        return b"[%d]" % next(self.numbers) + b"." * self.random.choice([0, 0, 0, 1500, 5000])

    def look(self) -> None:
        mount = self.random.choice("aaab" if self.is_harsh else "ab")
        if mount == "b" or not self.is_harsh:
            self.catch_up()
        for name in NAMES:
            (contents, number), file = self.machines.look(mount, name), self.names.get(name)
            if contents not in (allowed := file.versions if file else ["ENOENT"]):
                raise Disagreement(f"through {mount}, {name} is {show(contents)}, and not one of {show(allowed)}")
            if file:
                del file.versions[: file.versions.index(contents)]
                links = os.stat(f"{self.machines.path(mount)}/{name}").st_nlink
                if (number, links) != (file.number, len(self.names_of(file))):
                    raise Disagreement(f"through {mount}, {name} has the number {number} and {links} links")

    def move(self, process: str, call: str, source: str, target: str | None = None) -> None:
        self.call(
            process, call, *{"rename": [source, target, True], "link": [source, target], "unlink": [source]}[call]
        )
        file, replaced = self.names[source], self.names.get(target)
        if replaced is file:
            return
        for it in filter(None, [file, replaced]):
            it.moves += 1
        for reader, (read, name) in self.names_read.items():
            if name == (source if call == "unlink" else target) and self.names.get(name) is read:
                self.names_read[reader] = read, None if len(self.names_of(read)) > 1 else name
            elif call == "rename" and (read, name) == (file, source):
                self.names_read[reader] = read, target
        if target:
            self.names[target] = file
        if call != "link":
            del self.names[source]

    def create(self, name: str) -> Iterator[None]:
        with open(f"{self.machines.path(self.random.choice('ab'))}/{name}", "xb") as file:
            file.write(data := self.piece())
            self.names[name] = File([data], [data], os.fstat(file.fileno()).st_ino)
        self.trace.append(f"{file.name} is made as {show(data)}")
        yield

    def open_to_read(self, process: str, name: str) -> None:
        """No other call may lag."""
        if process[0] == "b":
            self.catch_up()
        self.call(process, "open", name, "r", False, allowed=[3])

    def meddle(self, name: str) -> Iterator[None]:
        """A stranger tries a writer's lock, or changes names."""
        process, file, target = self.start(), self.names[name], self.random.choice(NAMES)
        if file.is_locked:
            self.open_to_read(process, name)
            is_shared = self.random.choice([False, True]) or self.lock_kind == "lockf"
            self.call(process, "lock", 3, self.lock_kind, is_shared, False, allowed=["EAGAIN"])
            if self.is_harsh and target not in self.names:
                self.disturb(process, name, target)
        elif file.is_output and self.is_harsh and target not in self.names:
            self.move(process, "rename", name, target)
        elif not file.writer and target not in self.names:
            self.move(process, self.random.choice(["link", "rename"]), name, target)
        elif not file.writer and not self.names[target].writer:
            self.move(process, *self.random.choice([("rename", name, target), ("unlink", name)]))
        self.call(process, "exit")
        yield

    def disturb(self, process: str, name: str, free: str) -> None:
        """None of this costs the writer anything, or saves a private file. Only a stream follows another mount's move."""
        file = self.names[name]
        if (file.is_streamed or process[0] == file.writer[0]) and self.random.random() < 0.7:
            self.move(process, "rename", name, free)
        else:
            self.move(process, "link", name, free), self.look(), self.move(process, "unlink", free)

    def read(self, name: str) -> Iterator[None]:
        """A reader keeps its version and follows appends, until a lock gives it the newest."""
        process, file = self.start(), self.names[name]
        growth, seen = file.growth, file.versions[0]
        self.open_to_read(process, name)
        self.readers[process], self.names_read[process] = growth, (file, name)
        for _ in range(self.random.randrange(1, 5)):
            yield
            if self.is_harsh and file.growth is growth and len(file.versions[0]) > len(seen):
                self.catch_up(), time.sleep(1)
                seen = file.versions[0]
            seen = self.call(process, "read", 3, allowed=growth[growth.index(seen) :])
        if not file.writer:
            sharers = [other for other, it in self.readers.items() if other[0] == process[0] and it is growth]
            is_stuck = self.names_read[process][1] is None or (file.growth is not growth and len(sharers) > 1)
            refusals = ["EBADF" if self.lock_kind == "flock" else "ESTALE"] * is_stuck
            if not self.call(process, "lock", 3, self.lock_kind, True, True, allowed=[None, *refusals]):
                self.call(process, "read", 3, allowed=file.versions)
        del self.readers[process], self.names_read[process]
        self.call(process, "exit")

    def write(self, name: str) -> Iterator[None]:
        file, way = self.names[name], self.random.choice(WAYS)
        if file.writer:
            return
        process, is_linked = self.start(), len(self.names_of(file)) > 1
        mode = {"update": "r+", "map": "r+", "output": "o"}.get(way, "a")
        is_open = self.call(process, "open", name, mode, False, allowed=["EPERM" if is_linked else 3]) == 3
        if is_open and way == "output":
            yield from Turn(self, process, file, way).run_output()
        elif is_open:
            moves = file.moves
            # It keeps its descriptor while others take their turns.
            while process in self.machines.processes:
                for _ in range(self.random.choice([0, 0, 4])):
                    yield
                if file.writer or file.moves != moves:
                    break
                yield from Turn(self, process, file, way).run()
                moves = file.moves
        if process in self.machines.processes:
            self.call(process, "exit")

    def run(self) -> None:
        programs = []
        for _ in range(STEPS):
            if len(programs) < MAX_PROGRAMS and (not programs or self.random.random() < 0.4):
                name, program = (
                    self.random.choice(NAMES),
                    self.random.choice([self.write] * 3 + [self.read, self.meddle] * (1 + self.is_harsh)),
                )
                programs.append(chosen := (program if name in self.names else self.create)(name))
            else:
                chosen = self.random.choice(programs)
            if next(chosen, "ended"):
                programs.remove(chosen)
            self.look()


class Turn:
    """What one writer does from its lock to its unlock or its end."""

    def __init__(self, sequence: Sequence, process: str, file: File, way: str) -> None:
        self.sequence, self.process, self.file, self.way = sequence, process, file, way
        self.random, self.data = sequence.random, file.versions[-1]
        self.is_stream = way in ("append", "redirect", "output")
        self.is_rewritten = False
        sequence.made.add((process[0], way))

    def call(self, *call: object, allowed: tuple | list = (None,)) -> None:
        self.sequence.call(self.process, *call, allowed=allowed)

    def note_saved(self) -> None:
        self.file.versions = [self.data]
        if self.is_rewritten:
            self.file.growth, self.is_rewritten = [self.data], False

    def change(self) -> None:
        piece, offset = (
            self.sequence.piece(),
            len(self.data) if self.is_stream else self.random.randrange(len(self.data)),
        )
        if self.way == "map":
            self.call("store", offset, piece := piece[: len(self.data) - offset])
        elif self.way == "redirect":
            self.call("fork", child := f"{self.process}.child")
            self.sequence.call(child, "write", 3, offset, piece)
            self.sequence.call(child, self.random.choice(["exit", "kill"]))
        else:
            self.call("write", 3, offset, piece)
        self.data = self.data[:offset] + piece + self.data[offset + len(piece) :]
        self.is_rewritten = not self.is_stream
        if self.is_stream:
            self.file.versions.append(self.data), self.file.growth.append(self.data)
        if self.way == "redirect":
            self.note_saved()

    def publish(self) -> None:
        (name,), free = self.sequence.names_of(self.file), [it for it in NAMES if it not in self.sequence.names]
        call = self.random.choice(["msync" if self.way == "map" else "fsync", *["rename", "link"] * bool(free)])
        if call in ("rename", "link"):
            self.sequence.move(self.process, call, name, target := self.random.choice(free))
        else:
            self.call(call, 3)
        self.note_saved()
        if call == "link":
            self.sequence.look()
            self.sequence.move(self.process, "unlink", self.random.choice([name, target]))

    def run_output(self) -> Iterator[None]:
        """A locked file is never such a stream, so the others keep away by themselves. Strangers may rename it."""
        self.file.writer, self.file.is_output = self.process, True
        self.call("fork", child := f"{self.process}.child")
        self.sequence.call(child, "write", 3, 0, data := self.sequence.piece())
        self.sequence.call(child, self.random.choice(["exit", "kill"]))
        self.data, self.is_rewritten = data, True
        self.note_saved()
        for _ in range(self.random.randrange(4)):
            yield
            self.random.choice([self.change, self.change, self.publish])()
        self.call(self.random.choice(["exit", "kill"]))
        self.note_saved()
        self.file.writer, self.file.is_output = None, False

    def run(self) -> Iterator[None]:
        self.call("lock", 3, self.sequence.lock_kind, False, True)
        self.file.writer, self.file.is_locked, self.file.is_streamed = self.process, True, self.is_stream
        self.call("read", 3, allowed=[self.data])
        if self.way == "map":
            self.call("map", 3)
        for _ in range(self.random.randrange(1, 5)):
            self.random.choice([self.change, self.change, self.publish])()
            yield
        ending = self.random.choice(["unlock", "unlock", "exit", "kill"])
        self.call(ending, *[3, self.sequence.lock_kind] * (ending == "unlock"))
        self.file.is_locked = False
        if ending != "kill" or self.is_stream:
            self.note_saved()
        if self.way == "map":
            if ending == "unlock":
                yield
                self.call("exit")
            # Its claim ends a moment later, and until then keeps out the other mount's lock.
            other, (name,) = "b" if self.process[0] == "a" else "a", self.sequence.names_of(self.file)
            self.sequence.catch_up()
            with open(f"{self.sequence.machines.path(other)}/{name}", "ab") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
        self.file.writer = None


def run(seed: int) -> tuple[str | None, set[tuple[str, str]]]:
    """Returns the trace if the mounts did what the promises do not allow, and the kinds of call that each has made."""
    sequence = Sequence(seed)
    try:
        sequence.machines.mount("a"), sequence.machines.mount("b"), sequence.catch_up()
        sequence.run()
    except (Disagreement, OSError) as error:
        return "\n".join([f"seed {seed}:", *sequence.trace, f"seed {seed} ends here: {error}\n"]), sequence.made
    finally:
        sequence.machines.close()
    return None, sequence.made


if __name__ == "__main__":
    with ProcessPoolExecutor(SEEDS_AT_ONCE) as pool:
        traces, made = zip(*pool.map(run, range(int(sys.argv[1]), int(sys.argv[2]))))
    traces, missed = list(filter(None, traces)), MIX.difference(*made)
    print(*traces, f"{len(traces)} seeds disagree", f"never made: {sorted(missed)}", sep="\n")
    sys.exit(bool(traces or missed))
