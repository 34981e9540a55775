#!/usr/bin/env python3
"""Owed (P1): an open with O_TRUNC never undoes an append that was saved after it, also if the name has been given to another file meanwhile.

Instead: a driver runs as `driver > results`. Another machine rotates or removes `results`, and jobs append to the new one. The driver's close
replaces their lines, and nobody gets an error.
"""
import subprocess, sys
from rig import Cluster, promise

DRIVERS = {"idle": "exec > $0", "log": "exec > $0 2>&1"}
ROTATIONS = {"moved": "mv $0 $0.old", "removed": "rm $0", "replaced": "echo header > $0.new; mv $0.new $0"}
# Another machine cannot move the file of a shell's redirection (M24). This open is known for a stream only at its first write.
PARENT = """
import os, subprocess, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_TRUNC)
print(flush=True), input()
subprocess.run(sys.argv[2], shell=True, stdout=file, stderr=file, check=True)
"""

with Cluster("--regions", 1, "--storage-nodes", 3, "--shards", 8) as c:
    here, there, wrong = c.mount(), c.mount(), []
    for driver, redirection in DRIVERS.items():
        for how, rotation in ROTATIONS.items():
            name, line = f"{driver}-{how}", "echo driver" if driver == "log" else ":"
            c.run("put", "-", f"/{name}", data=b"old\n")
            script = f"exec 3>&1; {redirection}; echo >&3; read _; {line}"
            command = [sys.executable, "-c", PARENT, here / name, line] if how == "moved" else ["bash", "-c", script, here / name]
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            process.stdout.readline()
            subprocess.run(["sh", "-ec", f"{rotation}; echo job >> $0", there / name], check=True)
            process.communicate(b"\n")
            if b"job\n" not in (now := c.run("cat", f"/{name}")):
                wrong.append(f"{name} holds {now}")
    promise(not wrong, f"a saved line is gone: {wrong}")
    print("ok")
