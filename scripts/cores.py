"""Keeping the servers and the load to cores of their own, and seeing what they use."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path


def core_list(text: str) -> list[int]:
    """The cores in a list such as 0-3,8."""
    spans = (list(map(int, span.split("-"))) for span in text.split(","))
    return [core for span in spans for core in range(span[0], span[-1] + 1)]


def halves(cores: Sequence[int]) -> tuple[Sequence[int], Sequence[int]]:
    """The servers' cores, and the load's. A single core is shared."""
    return cores[: max(1, len(cores) // 2)], cores[len(cores) // 2 :]


def pinned(cores: Sequence[int], *words: object) -> list[str]:
    """A command that keeps to those cores, as do its children."""
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, words)]


def pin(pid: int, cores: Sequence[int]) -> None:
    """Moves a running process to those cores. It goes round twice, since a thread may start another meanwhile."""
    for _ in range(2):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)


def stat_field(pid: int | str, number: int) -> int:
    """Fields are numbered as in proc_pid_stat(5)."""
    return int(Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[number - 3])


def cpu_seconds(pid: int | str) -> float:
    return (stat_field(pid, 14) + stat_field(pid, 15)) / os.sysconf("SC_CLK_TCK")


def threads_cpu_seconds(pid: int, prefix: str) -> float:
    """Of the threads whose names begin so. Those must last as long as their process."""
    used_s = 0.0
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if Path(f"/proc/{pid}/task/{thread}/comm").read_text().startswith(prefix):
                used_s += cpu_seconds(f"{pid}/task/{thread}")
    return used_s


def resident_bytes(pid: int) -> int:
    return stat_field(pid, 24) * os.sysconf("SC_PAGE_SIZE")
