"""Mounts that wait out an outage, and one that is replaced under its jobs."""

import os
import subprocess
import threading
import time
from pathlib import Path

from clients import Process, now
from rig import BINARY, Cluster
from rounds import KINDS, GivenUp, Round, story

PATIENCE_SECONDS = 45


class Generations:
    """The processes that have replaced the mount at `point`."""

    def __init__(self, cluster: Cluster, point: Path, region: str) -> None:
        self.cluster, self.point, self.region = cluster, point, region
        self.processes: list[subprocess.Popen] = []
        self.turn = threading.Lock()

    def replace(self) -> bool:
        """False if the new mount could not start, as in an outage, or if jobs have stayed in the old one."""
        command = [BINARY, "mount", "--replace", "--replace-timeout", "20s", "--spool", self.cluster.root, self.point]
        with self.turn, open(f"{self.point}.log", "a") as log:
            new = subprocess.Popen(command, env=self.cluster.env(self.region), stdout=subprocess.PIPE, stderr=log)
            self.processes.append(new)
            return bool(new.stdout.readline())

    def end(self) -> None:
        for process in self.processes:
            process.kill(), process.communicate()
            subprocess.run(["umount", "-l", self.point], stderr=subprocess.DEVNULL)


@story
def patient(r: Round) -> None:
    """Jobs on a mount with `--wait-for-primary` write checkpoints, each under a name of its own first."""
    witness, jobs = r.set_up(["d"], ["d/f"]), [r.process(r.world.patient_mount) for _ in range(2)]
    for job in jobs:
        job.marks = {"patient": True}

    def step(job: Process) -> dict:
        saved = job.replace(path := f"d/tmp{jobs.index(job)}", r.piece(60_000))
        return job.rename(path, "d/f") if saved["end"] == "ok" else saved

    r.together(jobs, step, 4, 2)
    witness.read("d/f")


def published_across(r: Round) -> None:
    """A job has a file open when the new mount starts, and moves it at about the moment of the swap."""
    witness, job = r.set_up([], ["f"]), r.process(r.mounts[0])
    with job.call("replace", "tmp", pieces=[r.piece(60_000)]) as call:
        fd = job.open("tmp", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        call["truncated"] = now()
        replacing = r.world.spawn(r.world.generations.replace)
        time.sleep(2), job.put(fd, call["pieces"])
        call["opened"], call["t0"] = call["t0"], now()
        job.sys("close", fd)
    if call["end"] != "ok":
        raise GivenUp
    time.sleep(r.random.uniform(0, 0.03))
    job.rename("tmp", "f"), witness.read("f"), replacing.join()


@story
def replaced(r: Round) -> None:
    """Plays another round, with its first processes on a mount that is replaced meanwhile."""
    r.mounts = [r.world.replaced_mount] * 2 + r.mounts
    if r.random.random() < 0.3:
        return published_across(r)
    delay = r.random.uniform(0.3, 1.5)
    replacing = r.world.spawn(lambda: (time.sleep(delay), r.world.generations.replace()))
    try:
        KINDS[r.random.choice(["race", "counter", "locked_read"])](r)
    finally:
        replacing.join()
    time.sleep(5)
