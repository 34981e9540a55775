#!/usr/bin/env python3
"""Owed: whatever way a file was closed to a user, he cannot read or restore its past. What was only removed or rewritten
stays readable at its time, also in a region that is cut off.

Instead: the past was judged by the permissions of its time alone.
"""
from rig import *

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8) as c:
    top, credential = c.mount(), c.root / "bob.toml"
    c.run("issue", c.dir, "user:1002:1002", credential)
    def bob(*args, region="east"):
        return c.attempt("--cluster", credential, *args, region=region)
    def reads(path, region):
        return bob("cat", "--at", then, f"/{path}", region=region).stdout == b"secret"

    os.umask(0o022)
    closed = ["rewritten", "moved", "hidden", "closed-and-removed", "dir/f", "above/sub/f", "above/gone/deep/f", "above/removed", "shared/f"]
    still_open = ["kept", "removed", "changed", "wandered", "gone/deep/f", "unlisted/f"]
    for path in closed + still_open:
        (top / path).parent.mkdir(parents=True, exist_ok=True)
        (top / path).write_bytes(b"secret")
    (top / "shared").chmod(0o777), (top / "private").mkdir(0o700), (top / "public").mkdir()
    then = c.json("stat", "/public")["ctime"]
    given(within(20, lambda: all(reads(path, "east") for path in closed + still_open)), "he cannot read what is open to all")

    for path in "rewritten", "changed", "shared/f":
        (top / path).write_bytes(b"newer")
    (top / "moved").rename(top / "public/moved"), (top / "wandered").rename(top / "public/wandered")
    (top / "hidden").rename(top / "private/hidden")
    for path in "rewritten", "public/moved", "closed-and-removed", "shared/f":
        (top / path).chmod(0o600)
    for path in "closed-and-removed", "removed", "above/removed":
        (top / path).unlink()
    shutil.rmtree(top / "gone"), shutil.rmtree(top / "above/gone")
    (top / "dir").chmod(0o700), (top / "above").chmod(0o700), (top / "unlisted").chmod(0o711)

    def check(region):
        for path in closed:
            promise(not reads(path, region), f"he reads the past of {path} in the {region}")
        for path in still_open:
            promise(within(20, lambda: reads(path, region)), f"he cannot read the past of {path} in the {region}")
        promise(b"f" not in bob("ls", "--at", then, "/unlisted", region=region).stdout, "he lists the past of a directory of mode 711")
        promise(within(20, lambda: b"kept" in bob("ls", "--at", then, "/", region=region).stdout), "he cannot list the past")

    check("east")
    bob("restore", "/shared/f"), bob("restore", "--at", then, "/shared/f")
    promise((top / "shared/f").read_bytes() == b"newer", "he has restored a version that he may read")
    promise(c.run("cat", "--at", then, "/above/gone/deep/f") == b"secret", "root cannot read the past")

    c.run("mkdir", "/last")
    given(within(30, lambda: c.attempt("stat", "/last", region="west").returncode == 0), "the west does not catch up")
    c.dev("cut", "west")
    check("west")
