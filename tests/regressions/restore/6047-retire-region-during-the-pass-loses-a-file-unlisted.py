"""Owed (O6, J6, P6d): `retire-region` first copies out what only that region keeps, and is refused if any file is whole in no other region.

Instead, it goes by the records alone. While the pass that follows a restore is under way, a listed and readable file may have none yet. The
command lists nothing, exits with 0 and says that the region can be switched off, and the file's only copy goes with it. The north's files only
make the pass take its time, as a large tree does. CONTROL=1 waits for the pass first.
"""

# Needs 12 cores, since 27 nodes take in 4,800 files.
import os
import shutil

from rig import Cluster, given, promise, within

SECOND_SET = [f"east-meta-{n}" for n in (4, 5, 6)]
ITS_LEARNERS = [f"{region}-meta-{n}" for region in ("west", "north") for n in (4, 5, 6)]
DATA = os.urandom(9000)

with Cluster("--meta-nodes", 6, "--replicas", 3, "--storage-nodes", 3, "--shards", 16, "--rtt", "10,300,10") as c:
    dirs = [f"/d{n}" for n in range(300)]
    c.run("mkdir", *dirs)
    on_shard = {int(it["id"], 16) % 16: it["path"] for it in c.json("stat", *dirs)}
    c.run("policy", "set", "/", "--regions", "none")
    # The pass reads four shards at a time, in order, and asks the disks about each old name.
    local = c.root / "far"
    local.mkdir()
    for number in range(1200):
        (local / str(number)).write_bytes(DATA[:2000])
    for shard in 1, 3, 5, 7:
        c.run("put", *local.iterdir(), f"{on_shard[shard]}/", region="north")
    c.kill(*SECOND_SET)
    for node in SECOND_SET:
        c.back_up(node)
    c.start(*SECOND_SET)

    result = f"{on_shard[14]}/result"
    c.run("put", "-", f"{on_shard[1]}/tmp", data=DATA, region="west")
    c.run("mv", f"{on_shard[1]}/tmp", result, region="west")

    c.kill(*SECOND_SET, *ITS_LEARNERS)
    for node in SECOND_SET:
        c.restore(node)
    for node in c.nodes():
        if node["name"] in ITS_LEARNERS:
            shutil.rmtree(node["data_dir"])
    c.start(*SECOND_SET, *ITS_LEARNERS)
    given(within(90, lambda: c.attempt("admin", "vouch", "--accept-loss", *SECOND_SET).returncode == 0), "cannot vouch")
    for region in "west", "north":
        c.run("sync", region=region)
    given(c.run("cat", result, region="west") == DATA, "the file has not outlasted the restore")
    if os.environ.get("CONTROL"):
        c.run("admin", "wait-healthy", "--timeout", "180s")

    retired = c.attempt("admin", "retire-region", "west")
    if retired.returncode == 0:
        c.kill(*[it["name"] for it in c.nodes() if it["name"].startswith("west")])
    read = c.attempt("cat", result, "--timeout", "10s")
    promise(
        read.stdout == DATA,
        f"`retire-region` said {retired.stdout.decode().strip()!r}, and {read.stderr.decode().strip()}",
    )
