"""Owed (O6, P6d; operations.md): retiring a region "is refused if it has the only copy of a file". A diverged region's tree "is the last copy
of what was lost".

Instead, `retire-region` looks only at the primary's records. It lists nothing, needs no `--lose-files`, and says that the diverged region can
be switched off. CONTROL=1 takes the backup after the write.
"""

import os

from rig import Cluster, given, promise, within

VOTERS = [f"east-meta-{n}" for n in (1, 2, 3)]

with Cluster("--regions", 2, "--storage-nodes", 0, "--shards", 2, "--rtt", 10) as c:

    def back_up():
        c.kill(*VOTERS)
        for node in VOTERS:
            c.back_up(node)
        c.start(*VOTERS)

    def write():
        c.run("put", "-", "/result", data=b"42")
        c.run("sync", region="west")

    for step in (write, back_up) if os.environ.get("CONTROL") else (back_up, write):
        step()
    c.kill(*VOTERS)
    for node in VOTERS:
        c.restore(node)
    c.start(*VOTERS)
    given(within(90, lambda: c.attempt("admin", "vouch", "--accept-loss", *VOTERS).returncode == 0), "cannot vouch")
    c.run("mkdir", "/served")
    if not os.environ.get("CONTROL"):
        given(within(90, lambda: b"DIVERGED" in c.attempt("status").stdout), "the west has not diverged")
    given(c.run("cat", "/result", region="west") == b"42", "the west lacks the file")

    retired = c.attempt("admin", "retire-region", "west", "--timeout", "10s")
    is_kept = retired.returncode != 0 or c.attempt("cat", "/result").stdout == b"42"
    promise(is_kept, f"only the west has /result, and `retire-region` says {retired.stdout.decode().strip()!r}")
