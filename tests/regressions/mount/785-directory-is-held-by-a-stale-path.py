#!/usr/bin/env python3
"""P2: once /stage has been moved away, no `cd`, `tar -C` or O_PATH open on a mount in another region leads to it. If another has its name, they lead there.
P5: they go on in a cut.

Instead they lagged, and `cp f /stage/d/` then wrote into /published/d.
"""
import os, subprocess
from rig import Cluster, promise

WAYS = {"cd": 'cd "$0" && echo new > f', "cp": 'cp /etc/passwd "$0/"', "tar": 'tar -C /etc -c passwd | tar -C "$0" -x', "path": """python3 -Sc 'import os, sys
fd = os.open(sys.argv[1], os.O_PATH); os.fstat(fd); os.mkdir("f", dir_fd=fd)' "$0" """}


def case(way, below, is_replaced):
    top = f"{way}-{len(below)}-{is_replaced}"
    stage, published = east / top / "stage", east / top / "published"
    for it in stage, east / top / "next":
        (it / below).mkdir(parents=True)
    c.run("sync", region="west")
    (west / top / "stage" / below).stat()
    shell = subprocess.Popen(["sh", "-c", f"read go; {WAYS[way]}", west / top / "stage" / below], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    stage.rename(published)
    is_replaced and (east / top / "next").rename(stage)
    said = shell.communicate(b"go\n")[1]
    if os.listdir(published / below):
        return f"{top}: it wrote into the directory that had been moved"
    if is_replaced and shell.returncode == 0 and not os.listdir(stage / below):
        return f"{top}: it wrote elsewhere {said}"


with Cluster("--regions", 2, "--meta-nodes", 3, "--storage-nodes", 3, "--shards", 8, "--rtt", 300) as c:
    east, west = c.mount("east"), c.mount("west")
    cases = [(way, below, is_replaced) for way in WAYS for below, is_replaced in (("", False), ("d", False), ("d", True))]
    wrong = [it for it in (case(*it) for it in cases) if it]
    promise(not wrong, str(wrong))

    (east / "kept").mkdir(), (east / "kept/f").write_text("result"), c.run("sync", region="west")
    c.dev("cut", "west")
    read = subprocess.run(["sh", "-c", 'cd "$0" && cat f', west / "kept"], stdout=subprocess.PIPE).stdout
    promise(read == b"result", "`cd` fails in a cut")
    os.close(os.open(west / "kept", os.O_PATH)), os.close(os.open(west / "kept", os.O_RDONLY))
    print("ok")
