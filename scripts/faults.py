"""What `bench-crowd --fault` does to one node of a dev cluster."""

import os
import signal
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

FAULTS = ("kill", "pause", "slow", "starve")
VICTIMS = ("voter", "learner", "storage")

# A slow node runs for this share of each period, as under a quota of processor time. A starved one never stands still for long,
# as on a host that gives its cores to others.
SLOW_SHARE, PERIOD_S = 0.1, {"slow": 0.1, "starve": 0.02}

# The aim: a fault costs a read so much, and a write so much beyond its round trip to the primary. Q5 allows 1.5 s.
BOUNDS_MS = {"lookup_ms": 100, "read_ms": 100, "write_ms": 250}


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
            time.sleep(left_s if fault == "pause" else (1 - SLOW_SHARE) * PERIOD_S[fault])
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(SLOW_SHARE * PERIOD_S.get(fault, 0))


def longest_ms(report: dict[str, Any], seconds: slice, round_trips_ms: dict[str, int]) -> dict[str, int]:
    """The longest waits in those seconds, by the keys of `BOUNDS_MS`. An older program does not tell calls apart."""
    if not (regions := report.get("longest_by_region")):
        return {"any_ms": round(max(second["longest_wait_ms"] for second in report["timeline"][seconds]))}
    return {
        kind: max(
            second[kind] - round_trips_ms[region] * (kind == "write_ms")
            for region, timeline in regions.items()
            for second in timeline[seconds]
        )
        for kind in BOUNDS_MS
    }
