"""Reads by datagram: a round of them, and the nodes' counts, which show whether the run put them to the test."""

import re
import time
from typing import Any

from clients import Client, now
from faults import TIMEOUT, Nemesis, page
from rig import within
from rounds import Round, story

ANSWERED = r'tidewater_port_calls_total\{[^}]*outcome="answered"[^}]*\} (\S+)'
WRITES = r'tidewater_port_calls_total\{[^}]*outcome="write"[^}]*\} (\S+)'
READS = r'tidewater_calls_total\{[^}]*method="(?:(?:Lookup|List)(?:ByPath)?|StatDir|GetLayout)"[^}]*\} (\S+)'


# A node repeats its last metrics for 200 ms, so two readings within that time show no difference.
METRICS_CACHED_S = 0.25


def total(pattern: str, metrics: str) -> int:
    return int(sum(map(float, re.findall(pattern, metrics))))


def count(n: Nemesis, node: dict) -> None:
    """Records each second how many reads a metadata node has answered, and how many of them by datagram, and its writes by datagram."""
    before = None
    while not n.world.ending.wait(1):
        t0, (status, metrics) = now(), page(node, "metrics")
        if status != 200:
            continue
        after = t0, total(ANSWERED, metrics), total(READS, metrics), total(WRITES, metrics)
        if before and after[1] >= before[1] and after[2] >= before[2]:
            counts = dict(
                answered=after[1] - before[1], reads=after[2] - before[2], writes=max(0, after[3] - before[3])
            )
            n.record.add("datagrams", region=node["region"], t0=before[0], t1=now(), **counts)
        before = after


def resumed(n: Nemesis, region: str) -> None:
    """With the faults over and no other load, each mount of the region reads by datagram again."""
    nodes = [node for node in n.cluster.nodes(role="meta", region=region) if node["pid"] and node["http"]]

    by_node: dict[str, int] = {}

    def answered() -> dict[str, int]:
        time.sleep(METRICS_CACHED_S)
        return {node["name"]: total(ANSWERED, page(node, "metrics")[1]) for node in nodes}

    def uses_them() -> bool:
        before = answered()
        for _ in range(100):
            reader.attempt("describe", reader.local(""))
        by_node.update((name, count - before[name]) for name, count in answered().items())
        return sum(by_node.values()) >= 90

    with Round(n.world, "service") as r:
        for mount in [mount for mount in r.mounts if mount.region == region and nodes]:
            reader = r.process(mount)
            value = within(TIMEOUT, uses_them)
            n.record.saw("mount-gives-up-datagrams", "R2", value=value, due=True, mount=reader.name, by_node=by_node)


@story
def polled(r: Round) -> None:
    """Readers ask again and again for a directory that changes, so their listings can come from a node's cache.

    A command reads too little to use datagrams, and a mount shuns them after some faults, so most are new Pythons.
    """
    r.set_up(["a", "b"], ["a/x", "a/y"])
    writers, names = r.processes(2), ["a/x", "a/y", "a/z", "b/x"]

    def write(client: Client) -> dict:
        path, other = r.random.sample(names, 2)
        return client.rename(path, other) if r.random.random() < 0.6 else client.replace(path, r.piece(2000))

    def read(client: Any) -> dict:
        path = r.random.choice(names)
        return client.list(path[0]) if r.random.random() < 0.6 else client.read(path)

    readers = r.pythons("east", "east", None) + [r.witness()]
    r.together(readers, read, 1)
    writing = r.world.spawn(r.together, writers, write, 12, 0.4)
    r.together(readers, read, 120, 0.05)
    writing.join()
