"""What the machine did in each second of a run, as one line of characters for each gauge, so that a stall shows its cause."""

import collections
import contextlib
import itertools
import math
import multiprocessing
import os
import string
import time
from collections.abc import Iterable, Mapping, MutableSequence, Sequence
from pathlib import Path

COLUMNS = 60
DIGITS = "." + string.digits[1:] + string.ascii_lowercase
PROBE_PERIOD_S = 0.02

# Threads of a metadata node that are counted by themselves, by how their names begin.
THREADS = {"read-port": "ports", "fjall": "store", "compactor": "store"}


def show_line(name: str, values: Sequence[float], step: float | None = None) -> None:
    """A column has the highest of its seconds. Digit n is n steps, or without a step at least 2**(n-1) and under 2**n."""
    width = math.ceil(len(values) / COLUMNS)
    highest = (max(0, *values[at : at + width]) for at in range(0, len(values), width))
    digits = [round(value / step) if step else int(value).bit_length() for value in highest]
    if any(digits):
        print("".join(DIGITS[min(digit, len(DIGITS) - 1)] for digit in digits), name + (f"/{step}" if step else ""))


def probe(core: int, begins: float, late_ms: MutableSequence[float]) -> None:
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    time.sleep(max(0, begins - time.time()))
    while (slept := time.time()) < begins + len(late_ms):
        time.sleep(PROBE_PERIOD_S)
        second = int(slept - begins)
        late_ms[second] = max(late_ms[second], 1000 * (time.time() - slept - PROBE_PERIOD_S))


def kernel_counts() -> collections.Counter[str]:
    counts = collections.Counter(
        {name: int(count) for name, count in map(str.split, Path("/proc/vmstat").read_text().splitlines())}
    )
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, values in zip(lines[::2], lines[1::2], strict=True):
        counts.update({names[0] + name: int(value) for name, value in zip(names[1:], values[1:], strict=True)})
    return counts


class Gauges:
    """Each core gets a probe that only sleeps, with real-time priority. So only the host or the kernel can make it late."""

    def __init__(self, cores: Mapping[str, Sequence[int]], begins: float, seconds: int) -> None:
        self.cores = cores
        self.samples: list[dict[str, float]] = []
        self.cpu_s: dict[tuple[str, str], float] = {}
        self.queued_ms: dict[tuple[str, str], float] = {}
        self.late_ms = {core: multiprocessing.RawArray("d", seconds) for core in itertools.chain(*cores.values())}
        for core, late_ms in self.late_ms.items():
            multiprocessing.get_context("fork").Process(target=probe, args=(core, begins, late_ms), daemon=True).start()

    def sample(self, kinds: Mapping[int, str], logs: Iterable[Path]) -> None:
        """Called once a second, with the kind of each process by its id."""
        for pid, kind in kinds.items():
            for thread in Path(f"/proc/{pid}/task").glob("*"):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    name = (thread / "comm").read_text() if kind == "meta" else ""
                    group = next((group for start, group in THREADS.items() if name.startswith(start)), kind)
                    ran_ns, queued_ns, _ = map(int, (thread / "schedstat").read_text().split())
                    self.cpu_s[group, thread.name] = ran_ns / 1e9
                    self.queued_ms[group, thread.name] = queued_ns / 1e6
        sample: dict[str, float] = collections.defaultdict(float)
        for (group, _), used_s in self.cpu_s.items():
            sample[group] += used_s
        sample["ports queued ms"] = sum(ms for (group, _), ms in self.queued_ms.items() if group == "ports")
        rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
        for side, cores in self.cores.items():
            for row in (rows[f"cpu{core}"] for core in cores):
                sample[f"{side} idle"] += int(row[4]) / os.sysconf("SC_CLK_TCK")
                sample[f"{side} interrupts"] += (int(row[6]) + int(row[7])) / os.sysconf("SC_CLK_TCK")
                sample[f"{side} steal ms"] += 1000 * int(row[8]) / os.sysconf("SC_CLK_TCK")
        counts = kernel_counts()
        sample["new MB"] = -counts["nr_free_pages"] * os.sysconf("SC_PAGE_SIZE") / 1e6
        sample["huge pages"] = counts["thp_fault_alloc"]
        sample["dials"] = counts["Tcp:ActiveOpens"]
        sample["TCP k"] = counts["Tcp:OutSegs"] / 1000
        sample["lost packets"] = counts["Udp:InErrors"] + counts["Tcp:RetransSegs"]
        sample["log bytes"] = sum(log.stat().st_size for log in logs)
        self.samples.append(sample)

    def show(self) -> None:
        for side, cores in self.cores.items():
            each_second = zip(*(self.late_ms[core] for core in cores), strict=True)
            show_line(f"{side} probe ms", list(map(max, each_second)))
        steps = {group: 0.25 for group, _ in self.cpu_s} | {f"{side} idle": 0.5 for side in self.cores} | {"load": 0.5}
        steps |= {f"{side} interrupts": 0.25 for side in self.cores} | {"ports queued ms": 250}
        for name in filter("relay".__ne__, list(self.samples[-1])):
            show_line(name, [now[name] - last[name] for last, now in itertools.pairwise(self.samples)], steps.get(name))
