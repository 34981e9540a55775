"""Owed (M5, E3): the first save after `O_TRUNC` replaces whatever is there, and keeps only what others have appended since the open.

Instead, if the primary has just made the file by `echo old >> f`, and that has returned, a truncating open in another region succeeds and then
loses: `open("w")` gets ESTALE at its close, `exec 3> f` and `Popen(stdout=...)` report success and save nothing, and a log keeps the old line.
"""

import os
import subprocess
import sys

from rig import Cluster, given, promise, within

CONTROL = os.environ.get("CONTROL") == "1"
PYTHON = [sys.executable, "-S", "-c"]
# Each waits for a line, so that it is running already when the primary makes the file.
READY = "import subprocess, sys; print(flush=True); input(); "
WRITERS = {
    "open": [*PYTHON, READY + "f = open(sys.argv[1], 'w'); f.write('new\\n'); f.close()"],
    "popen": [*PYTHON, READY + "subprocess.run(['sh', '-c', 'echo new'], stdout=open(sys.argv[1], 'w'), check=True)"],
    "popen-log": [
        *PYTHON,
        READY + "subprocess.run(['echo', 'new'], stdout=open(sys.argv[1], 'w'), stderr=subprocess.STDOUT, check=True)",
    ],
    "exec": ["bash", "-ec", 'echo; read; exec 3> "$0"; echo new >&3; exec 3>&-'],
}

with Cluster("--regions", 2, "--storage-nodes", 3, "--shards", 4, "--rtt", 150) as c:
    east, west, wrong = c.mount("east"), c.mount("west"), {}
    for n in range(2):
        for kind, command in WRITERS.items():
            name = f"{kind}-{n}"
            writer = subprocess.Popen(
                [*command, west / name],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            writer.stdout.readline()
            given(
                subprocess.run(["sh", "-c", 'echo old >> "$0"', east / name]).returncode == 0,
                "the primary's write failed",
            )
            if CONTROL:
                c.run("sync", region="west")
            said = writer.communicate("\n")[1].strip().splitlines()[-1:]
            if writer.returncode or not within(3, lambda: c.run("cat", f"/{name}") == b"new\n"):
                wrong[kind] = f"{kind}: exit {writer.returncode} {said}, and the file has {c.run('cat', f'/{name}')}"
    promise(not wrong, "; ".join(wrong.values()))
    print("held")
