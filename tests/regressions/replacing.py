"""`mount --replace` for the scripts of its bugs, whose jobs must not be harmed whether the swap comes at once or waits for them."""

import os
import subprocess
from pathlib import Path
from types import TracebackType
from typing import Self

from rig import BINARY, Cluster, given, promise, within


def device(path: Path) -> int | None:
    try:
        return os.stat(path).st_dev
    except OSError:
        return None


class Replacements:
    """The mounts that follow the one at `point`. They are killed and unmounted at the end."""

    def __init__(self, cluster: Cluster, point: Path, region: str = "east") -> None:
        self.cluster, self.point, self.region = cluster, point, region
        self.processes: list[subprocess.Popen] = []
        self.before = device(point)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type | None, error: BaseException | None, trace: TracebackType | None) -> None:
        for process in self.processes:
            process.kill(), process.wait()
            subprocess.run(["umount", "-l", self.point], stderr=subprocess.DEVNULL)

    def has_swapped(self) -> bool:
        return device(self.point) not in (self.before, None)

    def begin(self) -> None:
        """Returns once the next mount serves, or says that it waits."""
        log, self.before = self.cluster.root / f"replacement{len(self.processes)}.log", device(self.point)
        with log.open("w") as file:
            command = [BINARY, "mount", "--replace", self.point]
            self.processes.append(
                subprocess.Popen(command, env=self.cluster.env(self.region), stdout=file, stderr=file)
            )
        has_come_up = within(30, lambda: self.has_swapped() or "waiting to replace" in log.read_text())
        given(has_come_up, f"the next mount did not come up: {log.read_text()}")

    def finish(self) -> None:
        """The jobs have left the mount. A swap that has waited for them for its whole timeout is begun anew."""
        if self.processes and not self.has_swapped() and self.processes[-1].poll():
            self.begin()
        promise(not self.processes or within(30, self.has_swapped), "the mount is not replaced, though no job is in it")
