"""P1, P5, F3, F7: no save that has succeeded is lost without the operator's word.

`promote` refuses while the old primary of two regions may run on, and `rejoin` refuses to give up what that has confirmed.
"""

import signal

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2) as c:
    c.run("mkdir", "/d")
    c.run("sync", region="west")
    c.dev("cut", "east")
    promote = "admin", "promote", "west", "--lost", "east"
    is_foreseen = lambda: b"add --yes" in c.attempt(*promote, region="west").stderr
    given(within(60, is_foreseen), "the cut is not noticed")

    # `dev cut` does not hold for commands, so the east is paused for as long as this one runs.
    voters = [node["name"] for node in c.nodes(region="east", role="meta")]
    for name in voters:
        c.signal(name, signal.SIGSTOP)
    done = c.attempt(*promote, "--yes", region="west")
    for name in voters:
        c.signal(name, signal.SIGCONT)
    promise(done.returncode == 1 and b"--switched-off east" in done.stderr, f"promoted beside a live primary: {done}")

    save = "put", "--replace", "-", "/d/result"
    promise(within(60, lambda: c.attempt(*save, data=b"42").returncode == 0), "the refusal has stopped the primary")
    c.kill(*voters)
    c.run(*promote, "--switched-off", "east", "--yes", region="west")
    c.dev("heal")
    c.start(*voters)
    promise(c.attempt(*save, "--timeout", "5s", data=b"43").returncode != 0, "the old primary confirms a save")

    done = c.attempt("admin", "rejoin", "east", "--yes", region="west")
    promise(done.returncode == 1 and b"--export" in done.stderr, f"a confirmed save was given up: {done}")
    c.run("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    promise((c.root / "out/d/result").read_bytes() == b"42", "the export lacks the save")
