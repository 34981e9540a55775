"""Owed (I1): a file is saved together with its attributes, in one step.

Instead, a run first narrowed the mode of the copy that it was to replace, and left it so if the save then failed.
Here a quota refuses the saves. Once they succeed, the old versions are closed to a stranger, and to their new owner.
"""

import os

from rig import Cluster, given, promise

NAMES = "same-owner", "new-owner", "linked", "linked-too"

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 3, "--shards", 4) as c:
    (source := c.root / "source").mkdir()
    source.chmod(0o777)

    def write(data: bytes, mode: int, new_owner: int) -> None:
        for name in NAMES[:3]:
            (source / name).write_bytes(data)
            os.chown(source / name, new_owner if name != "same-owner" else 0, 100)
            (source / name).chmod(mode)

    def shown() -> list[tuple]:
        stats = [c.json("stat", f"/copy/{name}") for name in NAMES]
        return [(it["size"], it["mode"], it["uid"]) for it in stats]

    write(b"old", 0o4750, 0)
    os.link(source / "linked", source / "linked-too")
    c.run("import", source, "/copy"), c.run("touch", "/clock")
    before, then = shown(), c.json("history", "/clock")[0]["time"]
    users = {"stranger": "user:1003:100", "new owner": "user:1004:104"}
    for user, role in users.items():
        c.run("issue", c.dir, role, c.root / user)

    def reads_past(user: str, name: str) -> bool:
        return c.attempt("--cluster", c.root / user, "cat", "--at", then, f"/copy/{name}").stdout == b"old"

    given(all(reads_past("stranger", name) for name in NAMES), "the stranger could not read the copies")
    write(bytes(200_000), 0o600, 1004)
    c.run("quota", "set", "/copy", "--bytes", "100kB")
    given(c.attempt("import", source, "/copy").returncode != 0, "the quota did not stop the run")
    promise(shown() == before, f"a run that saved nothing has changed {before} to {shown()}")

    c.run("quota", "set", "/copy", "--bytes", "1GB"), c.run("import", source, "/copy")
    promise([it[0] for it in shown()] == [200_000] * 4, f"the last run has left {shown()}")
    read = [(user, name) for user in users for name in NAMES if reads_past(user, name)]
    promise(not read, f"the past is open: {read}")
    for name in NAMES:
        for options in [], ["--at", then]:
            c.attempt("--cluster", c.root / "new owner", "restore", *options, f"/copy/{name}")
            got = c.attempt("--cluster", c.root / "new owner", "cat", f"/copy/{name}").stdout
            promise(got != b"old", f"the new owner has restored and read the old bytes of {name}")
