#!/usr/bin/env python3
"""P2: after `mv /stage /published` has returned, `rm -r /stage` on a mount in another region cannot touch /published.

Such programs open the directory, which is a read and may lag, and then go by its descriptor. One whose directory moves only after it was opened goes on in it.
"""
import os, shutil, subprocess
from rig import Cluster, promise

DEEP = "/".join("d" * 9)
WALKERS = {
    "rm -r": lambda it: subprocess.run(["rm", "-rf", it], capture_output=True),
    "find -delete": lambda it: subprocess.run(["find", it, "-type", "f", "-delete"], capture_output=True),
    "rmtree": lambda it: shutil.rmtree(it, ignore_errors=True),
    "rm -r through a link": lambda it: subprocess.run(["rm", "-rf", it.parent / "link" / "d"], capture_output=True),
}

with Cluster("--regions", 2, "--meta-nodes", 3, "--storage-nodes", 3, "--shards", 8, "--rtt", 150) as c:
    east, west = c.mount("east"), c.mount("west")
    files = lambda top: [it for it in (top / "f", top / DEEP / "f") if it.exists()]

    def make(name):
        stage = east / name / "stage"
        (stage / DEEP).mkdir(parents=True), (stage / "f").write_text("result"), (stage / DEEP / "f").write_text("result")
        (east / name / "link").symlink_to("stage")
        c.run("sync", region="west")
        return stage, east / name / "published", west / name / "stage"

    for how, walk in WALKERS.items():
        stage, published, lagging = make(how)
        if "link" in how:
            (stage.parent / "link").unlink()
            published = stage
        else:
            stage.rename(published)
        walk(lagging)
        promise(len(files(published)) == 2, f"{how} emptied a directory that its path had left")

    stage, _, lagging = make("unmoved")
    promise(WALKERS["rm -r"](lagging).returncode == 0 and not stage.exists(), "rm -r did not remove a directory that stayed")

    for how in "unlisted", "moved here", "moved later":
        stage, published, lagging = make(how)
        held = os.open(lagging, os.O_RDONLY)
        if how != "unlisted":
            os.listdir(held)
        if how == "moved later":
            os.unlink(f"{DEEP}/f", dir_fd=held)
        lagging.rename(lagging.with_name("published")) if how == "moved here" else stage.rename(published)
        try:
            os.unlink("f", dir_fd=held)
        except OSError as error:
            promise(False, f"a descriptor ({how}) did not stay with its directory: {error}")
        os.close(held)
        promise(not (published / "f").exists(), f"a descriptor ({how}) did not stay with its directory")
    print("ok")
