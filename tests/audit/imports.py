"""A round of `tidewater import`, which is killed and run again."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import pieces
from exports import Mirror
from rig import BINARY
from rounds import Round, need, story


def write(r: Round, file: Path) -> None:
    file.write_bytes(pieces.encode(r.piece(150_000)))
    os.chown(file, r.random.choice([0, 1001]), r.random.choice([0, 1002]))
    file.chmod(r.random.choice([0o600, 0o640, 0o444, 0o4755]))
    os.utime(file, ns=(0, r.random.randrange(10**18)))


def plant(r: Round, top: Path) -> list[Path]:
    """A tree of several owners, with links and extended attributes. Gives its files."""
    files = [top / directory / f"f{number}" for directory in ("", "a", "a/b", "a/b/c", "d") for number in range(4)]
    for file in files:
        file.parent.mkdir(exist_ok=True)
        write(r, file)
    os.setxattr(files[5], "user.label", b"kept")
    os.link(files[3], top / "d/twin")
    (top / "a/link").symlink_to("../d")
    for directory, mode in ("a", 0o750), ("a/b", 0o1777), ("d", 0o555):
        os.chown(top / directory, 1001, 1002)
        (top / directory).chmod(mode)
    return files


@story
def imported(r: Round) -> None:
    """An import is killed twice and then runs to its end. The source changes, and it runs once more. The copy is compared after each run, and exported."""
    witness, (command,) = r.set_up(), r.commands(None)

    def run(local: str, is_killed_at: str | None = None) -> bool:
        source, words = witness.sys("survey", local), ["import", local, command.full("tree")]
        written = [piece for entry in source.values() for piece in entry.get("pieces", ())]
        with command.call("import", "tree", source=source, pieces=written) as call:
            if is_killed_at:
                call["end"] = "maybe"
                quiet = subprocess.DEVNULL
                with subprocess.Popen(
                    [BINARY, *words], env=r.cluster.env(command.region), stdout=quiet, stderr=quiet
                ) as process:
                    while process.poll() is None and witness.attempt("describe", witness.local(is_killed_at)) != "ok":
                        time.sleep(0.01)
                    process.kill()
            else:
                command.run(*words)
        with witness.call("survey", "tree") as survey:
            survey["value"] = witness.sys("survey", witness.local("tree"))
        return call["end"] == "ok"

    need(command.sync())
    with tempfile.TemporaryDirectory() as local, tempfile.TemporaryDirectory() as place:
        files, mirror = plant(r, Path(local)), Mirror(r, command, witness, Path(place))
        run(local, r.random.choice(["tree/a", "tree/f0"])), run(local, r.random.choice(["tree/a/f1", "tree/a/b/f2"]))
        if any(run(local) or time.sleep(5) for _ in range(6)):
            mirror.update(witness.sys("survey", local))
            write(r, files[0]), files[1].chmod(0o604), write(r, Path(local, "d/new"))
            if run(local):
                mirror.update(witness.sys("survey", local))
    time.sleep(4)
