"""Q2: a busy voter is never taken for a dead one, and load alone gets no write refused or left unknown.

Each of three voters has a core of its own, and a thousand clients keep 32,000 moves open. With bug 5003 the voters deposed each
other in turn, and thousands of moves ended as unknown. It is a row of `bench-trouble`.
"""

import contextlib
import json
import os
import re
import subprocess
import time
import urllib.request

from cores import pin
from rig import BINARY, Cluster, given, promise

OPEN_MOVES, SECONDS = 32_000, 35
CORES = sorted(os.sched_getaffinity(0))[:12]
given(len(CORES) >= 8, "it takes eight cores")
VOTERS, LOAD = CORES[:3], CORES[3:]


def groups_led(address: str) -> int | None:
    with contextlib.suppress(OSError):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        page = opener.open(f"http://{address}/metrics", timeout=2).read().decode()
        return sum(map(int, re.findall(r"(?m)^tidewater_replicas_leading\S* (\d+)$", page)))
    return None


os.sched_setaffinity(0, VOTERS)
with Cluster("--regions", 1, "--storage-nodes", 3) as c, contextlib.ExitStack() as stack:
    os.sched_setaffinity(0, LOAD)
    voters = c.nodes(role="meta")
    for node in c.nodes():
        pin(node["pid"], [VOTERS[voters.index(node)]] if node in voters else LOAD)
    words = f"bench op move --json --clients 500 --in-flight {OPEN_MOVES // 2} --warm-up 0s --duration {SECONDS}s"
    loads = [subprocess.Popen([BINARY, *words.split()], env=c.env(), stdout=subprocess.PIPE) for _ in range(2)]
    for load in loads:
        stack.callback(load.kill)
    ends, led, lost = time.monotonic() + SECONDS, [groups_led(it["http"]) or 0 for it in voters], 0
    while time.monotonic() < ends:
        for index, node in enumerate(voters):
            if (now := groups_led(node["http"])) is not None:
                lost, led[index] = lost + max(0, led[index] - now), now
        time.sleep(0.1)
    reports = [json.loads(it.communicate()[0]) for it in loads]
    unknown, refused, told_to_retry = (
        sum(it["errors_by_kind"].get(kind, 0) for it in reports)
        for kind in ("outcome_unknown", "refused", "retry_later")
    )
    print(
        f"{sum(it['ops_per_s'] for it in reports):.0f} moves a second, {reports[0]['requests_per_op']:.1f} requests each;",
        f"{lost} leaders lost; {unknown} unknown, {refused} refused, {told_to_retry} told to retry",
    )
    given(
        not any(it["wrong_answers"] for it in reports) and c.attempt("check").returncode == 0, "the cluster is damaged"
    )
    promise(not unknown + refused, f"load alone left {unknown} moves unknown, and got {refused} refused")
    promise(lost < 1000, f"with no fault, the 258 groups lost their leaders {lost} times")
