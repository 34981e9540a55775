"""What `bench-crowd --fault` does to one node of a dev cluster."""

import os
import signal
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

FAULTS = ("kill", "pause", "slow")
VICTIMS = ("voter", "learner", "storage")

# A slow node runs for this share of each period, as under a quota of processor time.
SLOW_SHARE, SLOW_PERIOD_S = 0.1, 0.1


def victim(kind: str, nodes: Sequence[dict[str, Any]], leader: str) -> str:
    """The voter is the coordinator's `leader`. The storage node is in its region, and the learner in another."""
    primary = next(node["region"] for node in nodes if node["name"] == leader)
    wanted = {"learner": ("meta", False), "storage": ("storage", True)}.get(kind)
    return next((node["name"] for node in nodes if (node["role"], node["region"] == primary) == wanted), leader)


def strike(fault: str, pid: int, until: float, data: Path, restart: Callable[[], object]) -> None:
    """Troubles a node until that Unix time. One that was killed returns with none of its `data` in the page cache."""
    if fault == "kill":
        os.kill(pid, signal.SIGKILL)
        time.sleep(max(0, until - time.time()))
        for path in filter(Path.is_file, data.rglob("*")):
            with path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        restart()
        return
    while (left_s := until - time.time()) > 0:
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(left_s if fault == "pause" else (1 - SLOW_SHARE) * SLOW_PERIOD_S)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(SLOW_SHARE * SLOW_PERIOD_S)
