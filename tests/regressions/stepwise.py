"""Kills an `admin` command at one of its steps, and runs it again.

A step is a call that changes the cluster, or a file that is written. The command's log says when it takes one, and the kernel stops
it at each line, so that it cannot run ahead of its reader. Of a run of like steps, one for each node, the first two count.
"""

import fcntl
import itertools
import os
import re
import signal
import subprocess
from collections.abc import Callable, Iterator

from rig import BINARY, Cluster, given, promise

CHANGES = "SetMap|Drain|AcceptDisks|Revoke|SetTrust|Vouch|Bootstrap|GoAlone|PauseWrites|Fence|Propose|Conclude"
STEP = re.compile(rf"calling method=({CHANGES})\b|written path=\S*/(issued|nodes|cluster.toml)")


def lines_in_lockstep(run: subprocess.Popen) -> Iterator[str]:
    """The lines of a process's standard error. It stays stopped while the caller looks at one."""
    pipe, rest = run.stderr, b""
    fcntl.fcntl(pipe, fcntl.F_SETOWN, run.pid)
    fcntl.fcntl(pipe, fcntl.F_SETSIG, signal.SIGSTOP)
    fcntl.fcntl(pipe, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
    while True:
        event = os.waitid(os.P_PID, run.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        *lines, rest = (rest + (pipe.read() or b"")).split(b"\n")
        yield from map(bytes.decode, lines)
        if event.si_code != os.CLD_STOPPED:
            return
        os.kill(run.pid, signal.SIGCONT)


def kill_at(cluster: Cluster, number: int, words: tuple, region: str) -> bool:
    """Whether the command got as far as the step with that number."""
    env = {**cluster.env(region), "TIDEWATER_LOG": "tidewater_net::peer=trace,tidewater_deploy=debug"}
    command, steps = [BINARY, "admin", *map(str, words)], []
    with subprocess.Popen(command, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as run:
        line = ""
        for line in lines_in_lockstep(run):
            found = STEP.search(line)
            if found and (found[1] == "SetMap" or steps[-2:] != [found.groups()] * 2):
                steps.append(found.groups())
                if len(steps) == number:
                    run.kill()
                    return True
    promise(run.returncode == 0, f"{words} exits with {run.returncode}, though it was not killed: {line}")
    given(steps, f"{words} has logged no step")
    return False


def at_each_step(scenario: Callable[[Callable, int], None]) -> None:
    """Runs `scenario(admin, number)` for each number, until no command has so many steps. It must leave room for the next run."""
    for number in itertools.count(1):
        killed = []

        def admin(
            cluster: Cluster, *words: object, region: str = "east", number: int = number, killed: list = killed
        ) -> None:
            if kill_at(cluster, number, words, region):
                killed.append(words[0])
                done = cluster.attempt("admin", *words, region=region)
                promise(done.returncode == 0, f"{words}, run again after a kill at step {number}: {done.stderr}")

        scenario(admin, number)
        print(f"killed at step {number}:", *killed, flush=True)
        if not killed:
            return
