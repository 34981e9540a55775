"""P6c, F7: `admin rejoin --export` ends, and copies all out, though a restore has left two directories inside each other."""

from rig import Cluster, given, promise, within

with Cluster("--regions", 2, "--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 0, "--shards", 8) as c:
    second_set = [f"east-meta-{n}" for n in (4, 5, 6)]
    c.run("sync", region="west")
    c.dev("cut", "east")
    dirs = [f"/d{n}" for n in range(30)]
    c.run("mkdir", *dirs)
    on_set = {int(it["id"], 16) % 2: it["path"] for it in c.json("stat", *dirs)}
    c.run("mv", on_set[1], "/a")
    c.run("mv", on_set[0], "/a/b")
    c.run("put", "-", "/a/file", data=b"in a")
    c.run("put", "-", "/a/b/file", data=b"in b")
    c.kill(*second_set)
    for node in second_set:
        c.back_up(node)
    c.start(*second_set)
    c.run("mv", "/a/b", "/b")
    c.run("mv", "/a", "/b/a")
    c.kill(*second_set)
    for node in second_set:
        c.restore(node)
    c.start(*second_set)
    given(within(30, lambda: c.attempt("admin", "vouch", "--accept-loss", *second_set).returncode == 0), "cannot vouch")
    given(within(60, lambda: c.attempt("stat", "/b/a/b/a").returncode == 0), "there is no loop")

    promote = lambda: (
        c.attempt(
            "admin", "promote", "west", "--lost", "east", "--switched-off", "east", "--yes", region="west"
        ).returncode
        == 0
    )
    given(within(40, promote), "no promotion")
    c.dev("heal")
    done = c.attempt("admin", "rejoin", "east", "--export", c.root / "out", "--yes", region="west")
    saved = sorted(it.read_bytes() for it in (c.root / "out").rglob("file"))
    promise(done.returncode == 0 and saved == [b"in a", b"in b"], f"it exports {saved}: {done.stderr}")
