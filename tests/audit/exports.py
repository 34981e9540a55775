"""Rounds of `tidewater export`: of a tree that changes meanwhile, and of one that stays still while the command is killed."""

import os
import stat
import subprocess
import tempfile
import time
from pathlib import Path

import pieces
from clients import Command, Failed, Process
from rig import BINARY
from rounds import Round, story

DRAFT = ".tidewater-"


def entries(local: Path) -> dict[str, list[str] | None]:
    """The pieces of each file below `local`, and None for each directory."""
    paths = sorted(local.rglob("*"))
    return {str(it.relative_to(local)): None if it.is_dir() else pieces.decode(it.read_bytes()) for it in paths}


def record_export(command: Command) -> None:
    """An export counts as one listing of the whole tree, and a read of each file."""
    with tempfile.TemporaryDirectory() as local, command.call("tree", "", tag="export") as listing:
        command.run("export", command.full(""), local)
        found = entries(Path(local))
        listing["value"] = [
            [path, "dir", 0] if held is None else [path, "file", sum(map(pieces.size, held))]
            for path, held in found.items()
        ]
    for path in [path for path, kind, _ in listing.get("value", ()) if kind == "file"]:
        with command.call("read", path, tag="export") as call:
            call.update(t0=listing["t0"], t1=listing["t1"], value=found[path])


@story
def exported(r: Round) -> None:
    """Exports that stall here and there race saves, and moves of files and of a directory."""
    r.set_up(["a", "b", "a/d"], ["a/x", "b/y", "a/d/f"])
    (carrier, *writers), names, homes = r.processes(3), ["a/x", "a/y", "b/x", "b/y"], ["a/d", "b/d", "d"]

    def step(client: Process) -> dict:
        if client is carrier:
            homes.append(homes.pop(0))
            return client.rename(homes[-1], homes[0])
        path, other = r.random.sample(names, 2)
        return client.rename(path, other) if r.random.random() < 0.6 else client.replace(path, r.piece())

    changing = r.world.spawn(r.together, [carrier, *writers], step, 8, 0.4)
    for command in r.commands("east", None, stalls=True):
        record_export(command)
    changing.join()


class Mirror:
    """A local copy of the round's `tree`, which is brought up to date after each import."""

    def __init__(self, r: Round, command: Command, surveyor: Process, place: Path) -> None:
        self.r, self.command, self.surveyor = r, command, surveyor
        self.local, self.outside = place / "mirror", place / "outside"
        self.outside.mkdir()

    def survey(self) -> dict[str, dict]:
        found = self.surveyor.sys("survey", str(self.local)) if self.local.exists() else {}
        return {path: entry for path, entry in found.items() if DRAFT not in path}

    def meddle(self) -> None:
        """The next run must mend a file that has rotted, and replace a link that leads elsewhere."""
        times = (file := self.local / "a/f2").stat()
        file.write_bytes(bytes(times.st_size))
        file.chmod(stat.S_IMODE(times.st_mode))
        os.utime(file, ns=(times.st_atime_ns, times.st_mtime_ns))
        subprocess.run(["rm", "-r", self.local / "a/b"], check=True)
        (self.local / "a/b").symlink_to(self.outside)

    def update(self, source: dict[str, dict]) -> None:
        """One run is killed as soon as it has made a file, and one runs to its end."""
        words, saw = ["export", self.command.full("tree"), str(self.local)], self.r.record.saw
        if self.local.exists():
            self.meddle()
            words.append("--verify")
        else:
            quiet, env = subprocess.DEVNULL, self.r.cluster.env(self.command.region)
            with subprocess.Popen([BINARY, *words], env=env, stdout=quiet, stderr=quiet) as process:
                while process.poll() is None and not (self.local / "a/f0").exists():
                    time.sleep(0.002)
                process.kill()
            saw("export-shows-half-an-entry", "I6", value=self.survey(), due=source, round=self.r.name)
        with self.command.call("export", "tree") as call:
            self.command.run(*words)
        if call["end"] != "ok":
            raise Failed(call["end"], call["said"])
        saw("export-leaves-another-tree", "I5", value=self.survey(), due=source, round=self.r.name)
        saw("export-splits-a-hard-link", "I5", value=(self.local / "f3").samefile(self.local / "d/twin"), due=True)
        saw("export-follows-a-link", "I6", value=os.listdir(self.outside), due=[])
