"""Judges when files have expired. Nothing here touches a cluster.

A call's `ages` names the files whose time it begins again, each with its new lifetime in seconds, or None for no end. A file keeps
its name wherever it is moved. Only listings that cannot lag are evidence: those that are `fresh`, and the final audit's.
"""

import math
import posixpath
from collections.abc import Callable, Iterator

from model import DEFINITE, NO_EFFECT

PATIENCE = 90  # seconds without a fault in which background work must be done; the documents say a few


def windows(changes: list[dict], name: str) -> Iterator[tuple[float, float]]:
    """The spans of time in which the file may expire: from a change and its lifetime, until the next change has returned."""
    for change in changes:
        if (lifetime := change["ages"][name]) is not None:
            later = [it["t1"] for it in changes if it["end"] == "ok" and change["t1"] < it["t0"]]
            yield change["t0"] + lifetime, min(later, default=math.inf) if change["end"] == "ok" else math.inf


def judge_life(name: str, changes: list[dict], listings: list[dict], calm: Callable) -> Iterator[tuple]:
    shows = {id(it): any(posixpath.basename(path) == name for path, *_ in it["value"]) for it in listings}
    present, absent = [it for it in listings if shows[id(it)]], [it for it in listings if not shows[id(it)]]
    seen = max((it["t0"] for it in present), default=0)
    if absent:
        gone = min(absent, key=lambda it: it["t1"])
        if gone["t1"] < seen:
            yield "J7", "expired-file-returns", name, gone
        elif not any(max(opens, seen) <= min(closes, gone["t1"]) for opens, closes in windows(changes, name)):
            yield "J7", "file-expires-early", name, *changes, gone
    if all(it["end"] == "ok" for it in changes) and (lifetime := changes[-1]["ages"][name]) is not None:
        is_due = changes[-1]["t1"] + lifetime
        for it in present:
            if is_due + PATIENCE < it["t0"] and calm(dict(it, t0=it["t0"] - lifetime - PATIENCE)):
                yield "J8", "file-does-not-expire", name, changes[-1], it
                break


def violations(calls: list[dict], calm: Callable) -> Iterator[tuple]:
    """Each is a promise, a tag and details. A restore begins a second life."""
    listings = [it for it in calls if it["op"] == "tree" and it["end"] == "ok" and (it.get("fresh") or it.get("audit"))]
    for name in sorted({name for call in calls for name in call.get("ages", ())}):
        lives = []
        for call in [call for call in calls if name in call.get("ages", ())]:
            if call["op"] == "restore" and call["end"] in DEFINITE:
                yield "J8", "expired-file-not-restored", call
            elif call["end"] not in NO_EFFECT | DEFINITE:
                lives.append([call]) if call["op"] in ("replace", "restore") else lives[-1].append(call)
        for changes, end in zip(lives, [*(life[0]["t0"] for life in lives[1:]), math.inf]):
            if changes[0]["end"] == "ok":
                during = [it for it in listings if changes[0]["t1"] < it["t0"] and it["t1"] < end]
                yield from judge_life(name, changes, during, calm)
