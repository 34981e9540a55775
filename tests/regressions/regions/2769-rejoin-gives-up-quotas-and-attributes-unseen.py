"""Owed (F7): `admin rejoin` gives up no change unseen, and `--export` copies out what the lost region alone acknowledged.

Instead, a quota that was set there is in no line. Each exported file is the operator's, of mode 600, dated now and without its extended attributes,
and nothing records what they were. CONTROL=1 sets no quota and no attribute.
"""

import os

from rig import Cluster, given, promise, within

IS_CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 10) as c:
    c.run("mkdir", "/team")
    east = c.mount("east")
    c.run("sync", region="west")
    c.dev("cut", "east")
    (east / "file").write_bytes(b"late")
    os.chmod(east / "file", 0o600 if IS_CONTROL else 0o750)
    if not IS_CONTROL:
        c.run("quota", "set", "/team", "--bytes", "1MB")
        os.chown(east / "file", 1234, 1234)
        os.setxattr(east / "file", "user.run", b"run-4711")
    describe = lambda it: (oct(it.stat().st_mode), it.stat().st_uid, os.listxattr(it))
    before = describe(east / "file")
    promote = lambda: c.attempt("admin", "promote", "west", "--lost", "east", "--yes", region="west").returncode == 0
    given(within(40, promote), "no promotion")
    c.dev("heal")
    out = c.root / "out"
    lines = c.run("admin", "rejoin", "east", "--export", out, "--yes", region="west")
    notes = lines + b"".join(it.read_bytes() for it in out.rglob("*") if it.is_file())
    promise(
        (IS_CONTROL or b"/team" in lines) and (describe(out / "file") == before or b"user.run" in notes),
        f"it lists {lines}, and exports {before} as {describe(out / 'file')}",
    )
