#!/usr/bin/env python3
"""Owed: the table of inodes is bounded with any number of callers, also if names were missed in the directories, which keeps the
kernel from pruning those. A working directory keeps its path meanwhile, and inodes that programs hold make no lookup wait for ever.

The size of the table is read from the mount's log, at each pass.
"""
import ctypes, os, re
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from rig import *

TREES, WIDTH, CALLERS = 44, 5000, 400

def visit(paths):
    for path in paths:
        os.path.exists(path)

def crowd(paths):
    with ThreadPoolExecutor(CALLERS // 8) as threads:
        list(threads.map(visit, [paths[n::CALLERS // 8] for n in range(CALLERS // 8)]))

def peak(point):
    paths = [f"{point}/{tree}/{n}/missing" for tree in range(TREES) for n in range(WIDTH)]
    with ProcessPoolExecutor(8) as pool:
        list(pool.map(crowd, [paths[n::8] for n in range(8)]))
    passes = re.findall(r"added=(\d+) left_by_last_pass=(\d+)", open(f"{point}.log").read())
    return max([int(added) + int(left) for added, left in passes], default=TREES * WIDTH)

with Cluster("--regions", 1, "--meta-nodes", 1, "--storage-nodes", 0, "--shards", 1) as c:
    for n in range(WIDTH):
        (c.root / f"tree/{n}").mkdir(parents=True)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda n: c.run("put", "-r", c.root / "tree", f"/{n}"), range(TREES)))
    os.environ["TIDEWATER_LOG"] = "warn,tidewater_mount::trim=debug"
    a = c.mount()
    os.mkdir(a / "home"), os.chdir(a / "home")
    known = peak(a)
    # Each watch holds an inode. If the machine allows too few of them, this part shows less.
    libc = ctypes.CDLL(None)
    watcher = libc.inotify_init()
    watch = lambda tree: sum(libc.inotify_add_watch(watcher, f"{a}/{tree}/{n}".encode(), 1) > 0 for n in range(WIDTH))
    with ThreadPoolExecutor(8) as pool:
        held = sum(pool.map(watch, range(30)))
    os.close(watcher)
    is_home = libc.getcwd(ctypes.create_string_buffer(4096), 4096) != 0 and os.getcwd() == str(a / "home")
    os.chdir("/")
    print(f"{known} inodes, and then {held} held")
    promise(known < 200_000 and is_home, f"the mount knew {known} inodes; getcwd worked: {is_home}")
