"""Owed (I3, X12): once a run has taken over that its source is closed to a user, that user cannot read the copy's past either.

Instead, that fails if the file was also touched, if its names were first copied apart, or if a linked file has a new owner.
"""

import os

from rig import Cluster, given, promise

os.umask(0o022)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 4) as c:
    c.run("issue", c.dir, "user:1003:100", c.root / "eve")
    eve, source, names = ("--cluster", c.root / "eve"), c.root / "source", ("touched", "given", "one", "other")
    source.mkdir()
    for name in (*names, "public"):
        (source / name).write_text("secret")
    (
        os.chown(source / "given", 1003, 0),
        os.chmod(source / "given", 0o600),
        os.link(source / "given", source / "given.link"),
    )
    os.link(source / "public", source / "parted")
    c.run("import", source, "/copy"), c.run("touch", "/clock")
    then = c.json("history", "/clock")[0]["time"]
    given(all(c.run(*eve, "cat", "--at", then, f"/copy/{name}") for name in names), "she could not read them before")
    os.chmod(source / "touched", 0o600), os.utime(source / "touched", (1, 1)), os.chown(source / "given", 0, 0)
    os.chmod(source / "one", 0o600), os.remove(source / "other"), os.link(source / "one", source / "other")
    dated = (source / "public").stat().st_mtime_ns
    os.remove(source / "parted"), (source / "parted").write_text("secret")
    os.chmod(source / "parted", 0o600), os.utime(source / "parted", ns=(dated, dated))
    c.run("import", source, "/copy")
    read = [name for name in names if c.attempt(*eve, "cat", "--at", then, f"/copy/{name}").stdout]
    promise(not read, f"she still reads {read} with --at")
    promise(c.attempt(*eve, "cat", "/copy/public").stdout, "a former link of a closed file was closed with it")
