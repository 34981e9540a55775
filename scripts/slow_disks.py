"""Modelled disks for the nodes of a dev cluster whose data is in memory. `slow_disks.c` is the nodes' side."""

import mmap
import subprocess
from pathlib import Path

# The words of the file that both sides map.
READ_US, SYNC_US, READS, SYNCS = range(4)


class SlowDisks:
    """Nodes that are started with `env` have these disks, which are quick until `delay` is called."""

    def __init__(self, directory: Path) -> None:
        library, table = directory / "slow_disks.so", directory / "slow_disks"
        source = Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source], check=True)
        table.write_bytes(bytes(mmap.PAGESIZE))
        with table.open("r+b") as file:
            self.words = memoryview(mmap.mmap(file.fileno(), 0)).cast("Q")
        self.env = {"LD_PRELOAD": str(library), "SLOW_DISKS": str(table)}

    def delay(self, read_us: int, sync_us: int) -> None:
        self.words[READ_US], self.words[SYNC_US] = read_us, sync_us

    def counts(self) -> tuple[int, int]:
        """How many reads all nodes have waited for so far, and how many syncs they have made."""
        return self.words[READS], self.words[SYNCS]
