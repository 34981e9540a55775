#!/usr/bin/env python3
"""`put -r --replace` changes only what is below its target, even if a link takes the place of a directory there while it runs,
or has the name of a source in the directory that the sources are put into.
"""
import signal, subprocess
from rig import BINARY, Cluster, given, promise, within

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    c.run("mkdir", "/archive", "/into"), c.run("put", "-", "/archive/part", data=b"archived")
    (c.root / "tree/latest").mkdir(parents=True), (c.root / "tree/latest/part").write_bytes(bytes(100_000))
    is_archived = lambda: c.run("cat", "/archive/part") == b"archived"

    c.run("ln", "-s", "/archive", "/into/latest")
    c.attempt("put", "-r", "--replace", c.root / "tree/latest", "/into/")
    promise(is_archived(), "a put into /into/ replaced /archive/part")

    # While no disk answers, the put has made its directories and cannot save its file.
    disks = [node["name"] for node in c.nodes() if "storage" in node["name"]]
    given(disks, "no storage nodes")
    for name in disks:
        c.signal(name, signal.SIGSTOP)
    put = subprocess.Popen([BINARY, "put", "-r", "--replace", c.root / "tree", "/prices"], env=c.env(), stderr=subprocess.DEVNULL)
    given(within(20, lambda: c.attempt("stat", "/prices/latest").returncode == 0), "the put made no directory")
    c.run("rm", "-r", "/prices/latest"), c.run("ln", "-s", "/archive", "/prices/latest")
    for name in disks:
        c.signal(name, signal.SIGCONT)
    code = put.wait()
    promise(is_archived(), f"a put to /prices (exit {code}) replaced /archive/part")

    # The target itself may be a link, or missing.
    c.run("ln", "-s", "into", "/link")
    for target, made in ("/link", "/into/part"), ("/link/new/", "/into/new/latest/part"):
        done = c.attempt("put", "-r", "--replace", c.root / "tree/latest", target)
        promise(done.returncode == 0 and c.run("cat", made) == bytes(100_000), f"a put to {target}: {done.stderr}")
    print("ok")
