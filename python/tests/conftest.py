"""A real cluster of two small regions, and a directory in it for each test."""

import json
import os
import signal
import subprocess
import uuid
from contextlib import contextmanager
from pathlib import Path

import fsspec
import pytest

BINARY = os.environ.get("TIDEWATER", Path(__file__).parents[2] / "target/debug/tidewater")
SHAPE = "--regions 2 --meta-nodes 3 --storage-nodes 7 --shards 4 --rtt 10".split()


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.file = str(directory / "cluster.toml")

    def dev(self, command, *arguments):
        line = [BINARY, "dev", command, self.directory, *arguments]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE).stdout

    def run(self, *arguments):
        subprocess.run([BINARY, "--cluster", self.file, *arguments], check=True)

    def issue(self, role):
        """A cluster file with a credential for `role`."""
        file = self.directory / f"{role}.toml"
        if not file.exists():
            subprocess.run([BINARY, "issue", self.directory, role, file], check=True)
        return file

    def nodes(self, role):
        """The primary region's nodes of one role."""
        nodes = json.loads(self.dev("nodes", "--json"))
        return [node for node in nodes if (node["region"], node["role"]) == ("east", role)]

    @contextmanager
    def paused(self, role, which=slice(None)):
        pids = [node["pid"] for node in self.nodes(role)[which]]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
            _wait_until_stopped(pid)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


def _wait_until_stopped(pid):
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            while "\nState:\tT" not in (thread / "status").read_text():
                os.sched_yield()
        except OSError:
            pass  # The thread has ended.


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster") / "dev")
    try:
        cluster.dev("up", *SHAPE)
        os.environ["TIDEWATER_CLUSTER"] = cluster.file
        os.environ.pop("TIDEWATER_REGION", None)
        yield cluster
    finally:
        cluster.dev("down")
        subprocess.run(["rm", "-rf", cluster.directory], check=True)


@pytest.fixture
def fs(cluster):
    return fsspec.filesystem("tidewater")


@pytest.fixture
def home(fs):
    path = f"/{uuid.uuid4()}"
    fs.mkdir(path)
    return path


@pytest.fixture
def path(home):
    return f"{home}/file"


@pytest.fixture(scope="session")
def long_file(cluster):
    """The path and contents of a file of several spans."""
    data = os.urandom(40_000_003)
    fsspec.filesystem("tidewater").pipe("/long", data)
    return "/long", data
