#!/usr/bin/env python3
"""The west saves a file. At once all its machines lose power in a cut, and its metadata nodes come back with disks from just before.

Owed (P6, P7): "retry later" until the primary is back. With their own disks they must read instead (P5).
Instead: "no such file", if no mark outside the data disks covers the write by the time that it is answered.
"""
import contextlib, os, shutil, signal
from pathlib import Path
from rig import *

META = ["west-meta-1", "west-meta-2", "west-meta-3"]

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 2) as c:
    cluster, everyone = c.json("status")["cluster"], c.nodes()
    disks = {it["name"]: it["data_dir"] for it in c.nodes(region="west", role="meta")}
    west = [it["name"] for it in c.nodes(region="west")]

    def save_and_lose_power(path, before):
        """Returns with the west down and cut off."""
        given(within(60, lambda: c.attempt("sync", region="west").returncode == 0), "the west does not catch up")
        pids = {it["name"]: it["pid"] for it in c.nodes(region="west")}
        before(pids)
        given(within(60, lambda: c.attempt("put", "--replace", "-", path, region="west", data=b"saved").returncode == 0), "the west takes no write")
        for pid in pids.values():
            os.kill(pid, signal.SIGKILL)
        given(within(20, lambda: not any(it["pid"] for it in c.nodes(region="west"))), "the west did not die")
        c.dev("cut", "west")
        # A reboot forgets the marks. Nodes are numbered in the order in which they are listed.
        for number, node in enumerate(everyone, 1):
            if node["name"] in META:
                os.remove(f"/dev/shm/tidewater-{cluster}-{number}.mark")

    def back_up(pids):
        for name in META:
            os.kill(pids[name], signal.SIGSTOP)
        for name, disk in disks.items():
            given(within(20, lambda: is_stopped(pids[name])), f"{name} did not stop")
            shutil.copytree(disk, c.root / name)
        for name in META:
            os.kill(pids[name], signal.SIGCONT)

    def is_stopped(pid):
        states = (task.joinpath("stat").read_text().rpartition(")")[2].split()[0] for task in Path(f"/proc/{pid}/task").iterdir())
        with contextlib.suppress(OSError):
            return all(state == "T" for state in states)

    reads = lambda path: c.attempt("cat", "--timeout", "5s", path, region="west").stdout == b"saved"

    save_and_lose_power("/first", lambda pids: None)
    c.start(*west)
    promise(within(60, lambda: reads("/first")), "the west does not read from its own disks")
    c.dev("heal")

    save_and_lose_power("/second", back_up)
    for name, disk in disks.items():
        shutil.rmtree(disk)
        shutil.copytree(c.root / name, disk)
    c.start(*west)
    read = c.attempt("stat", "--timeout", "8s", "/second", region="west")
    promise(read.returncode != 1, f"the west denies a file that was saved there: {read.stderr.decode().strip()}")
    c.dev("heal")
    promise(within(60, lambda: reads("/second")), "the file is not back with the primary")
