#!/usr/bin/env python3
"""P2: whoever takes hold of /stage in a cut, after `mv /stage /published` has returned, never writes into /published, nor do its children.
Whoever had taken hold of the same directory before the move goes on in it. Run as root.

Instead only a descriptor that could be read was judged, and only if the move had come a second earlier.
"""
import os, subprocess, sys, time
from rig import Cluster, given, promise, within

# Each way takes hold of $0, waits, and removes the file $1 there.
WAIT = "echo; read go <&3"
HELD = f"exec {sys.executable} -Sc 'import ctypes, os, struct, sys\nlibc, at, name = ctypes.CDLL(None), *sys.argv[1:]\nwait = lambda: (print(flush=True), os.read(3, 1))\n%s' $0 $1"
WAYS = {
    "cd": f"cd $0; {WAIT}; rm $1",
    "above": f"cd $0/d; {WAIT}; rm ../$1",
    "below": f"cd $0; {WAIT}; cd -P d && cd -P .. && rm $1",
    "grandchild": f"cd $0; {WAIT}; (sh -c 'rm $0; true' $1; true)",
    "left": f"cd $0; sh -c '{WAIT}; rm $0' $1 & cd /; wait",
    "orphan": f"cd $0; setsid -f sh -c '{WAIT}; rm $0; true' $1",
    "find": f"cd $0; {WAIT}; find . -name $1 -delete",
    "link": f"cd $0-link; {WAIT}; rm $1",
    "path": HELD % "fd = os.open(at, os.O_PATH); wait(); os.unlink(name, dir_fd=fd)",
    "open": HELD % "fd = os.open(at, os.O_RDONLY); wait(); os.unlink(name, dir_fd=fd)",
    "forked": HELD % "fd = os.open(at, os.O_RDONLY); wait(); os.wait() if os.fork() else os.unlink(name, dir_fd=fd)",
    "unlisted": HELD % "fd = os.open(at, os.O_NONBLOCK | os.O_DIRECTORY); wait(); os.unlink(name, dir_fd=fd)",
    "fchdir": HELD % 'fd = os.open(at, os.O_NONBLOCK); os.fchdir(fd); os.close(fd); wait(); os.system("rm " + name)',
    "openat2": HELD % 'fd = libc.syscall(437, -100, at.encode(), struct.pack("3Q", os.O_PATH, 0, 0), ctypes.c_long(24)); wait(); os.unlink(name, dir_fd=fd)',
}
# These calls return at once, so a move just behind them cannot be told from one before.
HASTY = {"unlisted", "fchdir", "openat2"}
UNTRACED = ["cd", "orphan", "path", "open"]


def hold(cases, name):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, preexec_fn=lambda: os.dup2(0, 3), close_fds=False)
    holders = [subprocess.Popen(["sh", "-c", WAYS[way], mount / top / "stage", name], **pipes) for mount, top, way in cases]
    given(all(it.stdout.readline() for it in holders), "a directory cannot be entered")
    return holders


def heal():
    c.dev("heal")
    for mount in west, confined:
        given(within(60, lambda: subprocess.run(["mktemp", "-d", mount / "XXXXXX"], capture_output=True).returncode == 0), "the cut did not end")


def cut():
    c.dev("cut", "west")
    given(within(30, lambda: c.attempt("--timeout", "2s", "sync", region="west").returncode), "the cut did not begin")


given(os.getuid() == 0, "run it as root")
with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 8, "--rtt", 20) as c:
    east, west, confined = c.mount("east"), c.mount("west"), c.untraced_mount("west")
    cases = [(west, way, way) for way in WAYS] + [(confined, f"untraced-{way}", way) for way in UNTRACED]
    patient = [it for it in cases if it[2] not in HASTY and it[1] != "untraced-path"]
    for _, top, _ in cases:
        (east / top / "stage/d").mkdir(parents=True), (east / top / "stage-link").symlink_to("stage")
        for name in "before", "during", "after":
            (east / top / "stage" / name).touch()
    c.run("sync", region="west")
    holders = hold(cases, "before")
    cut()
    holders += hold(patient, "during")
    for _, top, way in cases:
        (east / top / "stage-link").unlink() if way == "link" else (east / top / "stage").rename(east / top / "published")
    holders += hold(cases, "after")
    heal()
    for it in holders:
        it.communicate(b"\n")
    left = lambda top, way: sorted(os.listdir(east / top / ("stage" if way == "link" else "published")))
    due = lambda case: ["after", "d"] + ["during"] * (case not in patient)
    wrong = {case[1]: left(*case[1:]) for case in cases if left(*case[1:]) != due(case)}
    promise(not wrong, f"only `after` is to be left by those who held the directory, but: {wrong}")

    again = subprocess.run(["sh", "-c", "cd $0/cd/published && rm after && cd $0/link/stage && rm after", west])
    promise(again.returncode == 0, "a directory that is entered by its right path cannot be written")

    # The primary's clock stands still while it has no majority.
    (east / "stage").mkdir(), (east / "stage/f").touch(), c.run("sync", region="west")
    cut()
    (east / "stage").rename(east / "published")
    [shell] = hold([(west, "", "cd")], "f")
    voters = [it["name"] for it in c.nodes(role="meta", region="east")]
    c.kill(*voters), time.sleep(3), c.start(*voters), heal()
    shell.communicate(b"\n")
    promise((east / "published/f").exists(), "after an outage of the primary, `rm f` removed /published/f")
    print("ok")
