#!/usr/bin/env python3
"""Owed (M1, M2): a killed writer leaves no half file because another open was closed, unless that close had to save it.

Instead, where releases name no thread, any close since its open was taken for that of its direct descriptor.
"""
from rig import *
from ring import killed_after, left_of

def closes_another_before_writing(files, path):
    files.open(path)
    os.close(os.open(path, os.O_WRONLY))
    files.write(b"new")

def has_a_child_that_closes_an_inherited_one(files, path):
    inherited, (go, say_go) = os.open(path, os.O_WRONLY), os.pipe()
    if (child := os.fork()) == 0:
        os.read(go, 1), os.close(inherited), os._exit(0)
    files.open(path), os.close(inherited), files.write(b"new")
    os.write(say_go, b"."), os.waitpid(child, 0)

def closes_another_after_writing(files, path):
    files.open(path), files.open(path, number=1), files.write(b"new"), files.close(1)

CASES = {closes_another_before_writing: b"old", has_a_child_that_closes_an_inherited_one: b"old", closes_another_after_writing: b"new"}

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    mount, broken = c.mount(), []
    for work, left in CASES.items():
        (path := mount / work.__name__).write_text("old")
        killed_after(lambda files: work(files, path))
        if (found := left_of(c, mount, path.name)) != left:
            broken.append(f"one that {path.name} left {found}")
    promise(not broken, "; ".join(broken))
